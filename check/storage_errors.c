// Preloaded into logstep, to make its calls to storage fail or hang on one host.
//
// The file $CHECK_ERRORS holds an order, or starts with a zero byte. An order is "ERRNO CALLS TEXT":
// those calls fail on every path that contains TEXT. With ERRNO 0 they wait for the order to end.
// CALLS has a letter for each kind: Open, List, Stat, Read, Write, Fsync, and change of Names.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { ORDER_BYTES = 1024 };
static const char *order;

// The user's commands inherit the library, but their errors are not the ones to be checked.
__attribute__((constructor)) static void find_order(void) {
    const char *path = getenv("CHECK_ERRORS");
    if (!path || strcmp(program_invocation_short_name, "logstep")) return;
    int file = open(path, O_RDONLY);
    order = mmap(NULL, ORDER_BYTES, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

// `name` may be null, for the file itself, or relative to it.
static int fails(char call, int file, const char *name) {
    if (!order || !order[0]) return 0;
    char link[32], folder[2048] = "", path[4096];
    int rest;
    if (name && sscanf(name, "/proc/self/fd/%d%n", &file, &rest) == 1) name += rest + !!name[rest];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (!(name && name[0] == '/') && readlink(link, folder, sizeof folder - 1) < 0) return 0;
    snprintf(path, sizeof path, "%s/%s", folder, name ? name : "");
    for (;; usleep(50000)) {
        char copy[ORDER_BYTES + 1] = "", calls[8], text[ORDER_BYTES];
        int number;
        memcpy(copy, order, ORDER_BYTES);
        if (sscanf(copy, "%d %7s %1023s", &number, calls, text) != 3) return 0;
        if (!strchr(calls, call) || !strstr(path, text)) return 0;
        if (number) return errno = number;
    }
}

static int open_at(int folder, const char *name, int flags, va_list rest) {
    if (fails(flags & O_CREAT ? 'N' : 'O', folder, name)) return -1;
    return syscall(SYS_openat, folder, name, flags, va_arg(rest, int));
}

int open64(const char *name, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    return open_at(AT_FDCWD, name, flags, rest);
}

int openat64(int folder, const char *name, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    return open_at(folder, name, flags, rest);
}

#define WRAP(type, function, parameters, arguments, failure, call, file, name) \
    type function parameters {                                                 \
        static type(*real) parameters;                                         \
        if (!real) real = dlsym(RTLD_NEXT, #function);                         \
        return fails(call, file, name) ? failure : real arguments;             \
    }

typedef const char *Name;
struct statx;
WRAP(DIR *, opendir, (Name a), (a), NULL, 'L', AT_FDCWD, a)
WRAP(struct dirent64 *, readdir64, (DIR * a), (a), NULL, 'L', dirfd(a), NULL)
WRAP(int, statx, (int a, Name b, int c, unsigned d, struct statx *e), (a, b, c, d, e), -1, 'S', a, b)
WRAP(ssize_t, read, (int a, void *b, size_t c), (a, b, c), -1, 'R', a, NULL)
WRAP(ssize_t, pread64, (int a, void *b, size_t c, off64_t d), (a, b, c, d), -1, 'R', a, NULL)
WRAP(ssize_t, write, (int a, const void *b, size_t c), (a, b, c), -1, 'W', a, NULL)
WRAP(ssize_t, pwrite64, (int a, const void *b, size_t c, off64_t d), (a, b, c, d), -1, 'W', a, NULL)
WRAP(int, fsync, (int a), (a), -1, 'F', a, NULL)
WRAP(int, fdatasync, (int a), (a), -1, 'F', a, NULL)
WRAP(int, linkat, (int a, Name b, int c, Name d, int e), (a, b, c, d, e), -1, 'N', c, d)
WRAP(int, rename, (Name a, Name b), (a, b), -1, 'N', AT_FDCWD, b)
WRAP(int, mkdir, (Name a, mode_t b), (a, b), -1, 'N', AT_FDCWD, a)
WRAP(int, unlink, (Name a), (a), -1, 'N', AT_FDCWD, a)
