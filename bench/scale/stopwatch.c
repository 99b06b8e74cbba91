// Preloaded into the processes of one host, to time their calls to the file system at $STOPWATCH_ROOT.
//
// It adds them up in the file $STOPWATCH_COUNTS, which sampler.py reads. It misses the calls that
// bypass libc, which by strace are a quarter of those that move no data.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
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

// In the order of sampler.py.
enum kind { OPEN, CREATE, STAT, LIST, READ_INPUT, READ, WRITE, SYNC, CLOSE, RENAME, REMOVE, KINDS };
enum role { ELSEWHERE, SHARED, INPUT };
// Class N has the calls that took about 2^(N/4) microseconds.
enum { CLASSES = 128, DESCRIPTORS = 1 << 15 };

static struct {
    _Atomic int64_t under_way, input_bytes, other_bytes, calls[KINDS][CLASSES];
} *counts;
static const char *root;
static char roles[DESCRIPTORS];

#define REAL(name)                                 \
    ({                                             \
        static __typeof__(name) *real;             \
        if (!real) real = dlsym(RTLD_NEXT, #name); \
        real;                                      \
    })

__attribute__((constructor)) static void start(void) {
    int file = open(getenv("STOPWATCH_COUNTS"), O_RDWR);
    counts = mmap(NULL, sizeof *counts, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    root = getenv("STOPWATCH_ROOT");
}

static enum role role_of(int descriptor) {
    return descriptor >= 0 && descriptor < DESCRIPTORS ? roles[descriptor] : ELSEWHERE;
}

static bool starts_with(const char *text, const char *prefix) {
    return !strncmp(text, prefix, strlen(prefix));
}

// The engine also reaches the state folder through a descriptor that it holds.
static bool is_shared(int folder, const char *volatile path) {
    if (!root || !path) return false;
    if (*path != '/') return role_of(folder);
    return starts_with(path, root) || (starts_with(path, "/proc/self/fd/") && strchr(path + 14, '/'));
}

static int64_t microseconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void note(enum kind kind, int64_t took) {
    int class = 0;
    for (double limit = 1.0905; limit < took && class < CLASSES - 1; limit *= 1.189207) class++;
    counts->calls[kind][class]++;
    counts->under_way--;
}

#define TIMED(kind, is_timed, call)                      \
    ({                                                   \
        bool timed = is_timed;                           \
        int64_t began = timed ? microseconds() : 0;      \
        if (timed) counts->under_way++;                  \
        __auto_type result = call;                       \
        if (timed) note(kind, microseconds() - began);   \
        result;                                          \
    })

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    bool shared = is_shared(AT_FDCWD, path);
    int descriptor = TIMED(flags & O_CREAT ? CREATE : OPEN, shared, REAL(open64)(path, flags, mode));
    if (descriptor >= 0 && descriptor < DESCRIPTORS)
        roles[descriptor] = !shared ? ELSEWHERE : strstr(path, ".fq.gz") ? INPUT : SHARED;
    return descriptor;
}

int close(int descriptor) {
    bool shared = role_of(descriptor);
    if (shared) roles[descriptor] = ELSEWHERE;
    return TIMED(CLOSE, shared, REAL(close)(descriptor));
}

#define DATA(kind, name, parameters, ...)                                                        \
    ssize_t name parameters {                                                                    \
        enum role role = role_of(fd);                                                            \
        ssize_t moved = TIMED(role == INPUT ? READ_INPUT : kind, role, REAL(name)(fd, __VA_ARGS__)); \
        if (role && moved > 0) *(role == INPUT ? &counts->input_bytes : &counts->other_bytes) += moved; \
        return moved;                                                                            \
    }

DATA(READ, read, (int fd, void *bytes, size_t size), bytes, size)
DATA(READ, pread64, (int fd, void *bytes, size_t size, off64_t at), bytes, size, at)
DATA(READ, preadv, (int fd, const struct iovec *pieces, int count, off_t at), pieces, count, at)
DATA(WRITE, write, (int fd, const void *bytes, size_t size), bytes, size)
DATA(WRITE, pwrite64, (int fd, const void *bytes, size_t size, off64_t at), bytes, size, at)
DATA(WRITE, writev, (int fd, const struct iovec *pieces, int count), pieces, count)
DATA(WRITE, pwritev, (int fd, const struct iovec *pieces, int count, off_t at), pieces, count, at)

#define REQUEST(kind, is_timed, type, name, parameters, ...) \
    type name parameters { return TIMED(kind, is_timed, REAL(name)(__VA_ARGS__)); }
#define BY_PATH is_shared(AT_FDCWD, path)
#define BY_FOLDER is_shared(at, path)

typedef const char *Path;
REQUEST(SYNC, role_of(fd), int, fsync, (int fd), fd)
REQUEST(SYNC, role_of(fd), int, fdatasync, (int fd), fd)
REQUEST(STAT, BY_FOLDER, int, statx, (int at, Path path, int flags, unsigned mask, struct statx *to), at, path, flags, mask, to)
REQUEST(LIST, BY_PATH, DIR *, opendir, (Path path), path)
REQUEST(CREATE, BY_PATH, int, mkdir, (Path path, mode_t mode), path, mode)
REQUEST(RENAME, BY_PATH, int, rename, (Path old, Path path), old, path)
REQUEST(RENAME, BY_FOLDER, int, linkat, (int from, Path old, int at, Path path, int flags), from, old, at, path, flags)
REQUEST(REMOVE, BY_PATH, int, rmdir, (Path path), path)
REQUEST(REMOVE, BY_PATH, int, unlink, (Path path), path)
REQUEST(REMOVE, BY_FOLDER, int, unlinkat, (int at, Path path, int flags), at, path, flags)
