// Preloaded into logstep, to note which lanes it aligns, and to make storage slow.
//
// A thread aligns if it reads "lane-NAME_R1..." and "lane-NAME_R2..." with both open, whereas a
// checksum is taken of one file at a time. That adds "lane-NAME" to the file $CHECK_READS.
//
// The read at a lane's start takes $CHECK_READ_MS, and each fsync up to $CHECK_SYNC_MS. So a small
// job lasts long enough to meet its faults, on few cores.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { PATH_BYTES = 4096, EXCERPT_BYTES = 4096 };

// The lane that this thread read last. The descriptor is -1 once it has closed that.
static __thread int last_file = -1;
static __thread char last_name[NAME_MAX + 1];

int close(int file) {
    if (file == last_file) last_file = -1;
    return syscall(SYS_close, file);
}

// The file's name, if it is a lane's.
static const char *lane_name(int file, char *path) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t length = readlink(link, path, PATH_BYTES - 1);
    path[length < 0 ? 0 : length] = 0;
    const char *name = strrchr(path, '/');
    return name && !strncmp(name + 1, "lane-", 5) ? name + 1 : NULL;
}

static void note(int file, off64_t offset) {
    char path[PATH_BYTES];
    const char *name = lane_name(file, path);
    if (!name) return;
    int stem = strcspn(name, "_");
    int is_mate = !strncmp(name, last_name, stem + 1) && strcmp(name, last_name);
    if (is_mate && last_file >= 0) {
        int log = open(getenv("CHECK_READS"), O_WRONLY | O_APPEND | O_CLOEXEC);
        dprintf(log, "%.*s\n", stem, name);
        close(log);
    }
    last_file = file;
    snprintf(last_name, sizeof last_name, "%s", name);
    if (offset == 0) usleep(1000 * atoi(getenv("CHECK_READ_MS")));
}

ssize_t pread64(int file, void *buffer, size_t size, off64_t offset) {
    ssize_t bytes = syscall(SYS_pread64, file, buffer, size, offset);
    if (bytes > EXCERPT_BYTES) note(file, offset);
    return bytes;
}

ssize_t read(int file, void *buffer, size_t size) {
    ssize_t bytes = syscall(SYS_read, file, buffer, size);
    if (bytes > EXCERPT_BYTES) note(file, lseek(file, 0, SEEK_CUR) - bytes);
    return bytes;
}

static int sync_slowly(long call, int file) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    usleep(now.tv_nsec % (1 + 1000 * atoi(getenv("CHECK_SYNC_MS"))));
    return syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }
int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
