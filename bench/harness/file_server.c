// Preloaded into every process of a job, to stand for one file server that holds $SERVER_ROOT.
//
// It adds up their requests and bytes in the file $SERVER_COUNTS, and makes them share one rate. As
// on a real client, writes wait only when their file is synced or closed. Nothing is cached.
//
// It misses the calls that bypass libc. By strace, those are two `stat`s of each input file, and a
// quarter of all other requests.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

// The words of $SERVER_COUNTS, in the order of file_server.py.
enum { OPENS, CREATES, STATS, LISTINGS, SYNCS, RENAMES, REMOVALS, READ, WRITTEN, RATE, BUSY_UNTIL, WORDS };
enum { DESCRIPTORS = 1 << 15, SECOND = 1000000000 };

#define REAL(name)                                  \
    ({                                              \
        static __typeof__(name) *real;              \
        if (!real) real = dlsym(RTLD_NEXT, #name);  \
        real;                                       \
    })

static _Atomic int64_t *words;
static const char *root;
static struct file {
    bool is_served, is_bulk;
    _Atomic int64_t unsent;
} files[DESCRIPTORS];

__attribute__((constructor)) static void start(void) {
    int counts = open(getenv("SERVER_COUNTS"), O_RDWR);
    words = mmap(NULL, WORDS * sizeof *words, PROT_READ | PROT_WRITE, MAP_SHARED, counts, 0);
    close(counts);
    root = getenv("SERVER_ROOT");
}

static bool starts_with(const char *text, const char *prefix) {
    return !strncmp(text, prefix, strlen(prefix));
}

// Counts a request if its path is the server's. Jobs run there, and open their folders only there.
static bool request(int kind, const char *volatile path) {
    if (!root || !path || !*path) return false;
    bool is_served = *path != '/' || starts_with(path, root) ||
                     (starts_with(path, "/proc/self/fd/") && strchr(path + 14, '/'));
    words[kind] += is_served;
    return is_served;
}

static struct file *served(int descriptor) {
    bool is_known = descriptor >= 0 && descriptor < DESCRIPTORS;
    return is_known && files[descriptor].is_served ? &files[descriptor] : NULL;
}

// Waits until the server has dealt with all earlier bytes, and these.
static void queue(const struct file *file, int64_t bytes) {
    if (!words[RATE] || !bytes || !file->is_bulk) return;
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    int64_t now = time.tv_sec * SECOND + time.tv_nsec, busy = words[BUSY_UNTIL], end;
    do end = (busy > now ? busy : now) + bytes * SECOND / words[RATE];
    while (!atomic_compare_exchange_weak(&words[BUSY_UNTIL], &busy, end));
    time = (struct timespec){end / SECOND, end % SECOND};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) continue;
}

static ssize_t moved(int way, int descriptor, ssize_t bytes) {
    struct file *file = served(descriptor);
    if (!file || bytes <= 0) return bytes;
    words[way] += bytes;
    if (way == WRITTEN) file->unsent += bytes;
    else queue(file, bytes);
    return bytes;
}

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int descriptor = REAL(open64)(path, flags, va_arg(more, int));
    va_end(more);
    bool is_served = request(flags & O_CREAT ? CREATES : OPENS, path);
    // The data and the rate are scaled down alike. The job's own records are not, so they never wait.
    bool is_bulk = !strstr(path, ".state/") || strstr(path, "/runs/") || strstr(path, ".state/out");
    if (descriptor >= 0 && descriptor < DESCRIPTORS) files[descriptor] = (struct file){is_served, is_bulk, 0};
    return descriptor;
}

int fsync(int descriptor) {
    struct file *file = served(descriptor);
    if (file) {
        words[SYNCS]++;
        queue(file, atomic_exchange(&file->unsent, 0));
    }
    return REAL(fsync)(descriptor);
}

int close(int descriptor) {
    struct file *file = served(descriptor);
    if (file) {
        queue(file, atomic_exchange(&file->unsent, 0));
        file->is_served = false;
    }
    return REAL(close)(descriptor);
}

#define DATA(way, name, parameters, ...) \
    ssize_t name parameters { return moved(way, fd, REAL(name)(fd, __VA_ARGS__)); }

DATA(READ, read, (int fd, void *bytes, size_t size), bytes, size)
DATA(READ, pread64, (int fd, void *bytes, size_t size, off64_t at), bytes, size, at)
DATA(READ, preadv, (int fd, const struct iovec *pieces, int count, off_t at), pieces, count, at)
DATA(WRITTEN, write, (int fd, const void *bytes, size_t size), bytes, size)
DATA(WRITTEN, pwrite64, (int fd, const void *bytes, size_t size, off64_t at), bytes, size, at)
DATA(WRITTEN, writev, (int fd, const struct iovec *pieces, int count), pieces, count)
DATA(WRITTEN, pwritev, (int fd, const struct iovec *pieces, int count, off_t at), pieces, count, at)

#define REQUEST(kind, type, name, parameters, ...) \
    type name parameters {                         \
        request(kind, path);                       \
        return REAL(name)(__VA_ARGS__);            \
    }

typedef const char *Path;
REQUEST(STATS, int, statx, (int at, Path path, int flags, unsigned mask, struct statx *to), at, path, flags, mask, to)
REQUEST(STATS, ssize_t, readlink, (Path path, char *to, size_t size), path, to, size)
REQUEST(STATS, char *, realpath, (Path path, char *to), path, to)
REQUEST(LISTINGS, DIR *, opendir, (Path path), path)
REQUEST(CREATES, int, mkdir, (Path path, mode_t mode), path, mode)
REQUEST(RENAMES, int, rename, (Path old, Path path), old, path)
REQUEST(RENAMES, int, linkat, (int from, Path old, int at, Path path, int flags), from, old, at, path, flags)
REQUEST(REMOVALS, int, rmdir, (Path path), path)
REQUEST(REMOVALS, int, unlink, (Path path), path)
REQUEST(REMOVALS, int, unlinkat, (int at, Path path, int flags), at, path, flags)
