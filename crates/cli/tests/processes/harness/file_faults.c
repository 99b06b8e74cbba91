// Preloaded, this spoils some of logstep's file calls, in all of its processes.
//
// A call counts if its name matches the pattern $FAULT_CALL, and its path $FAULT_PATH. $FAULT_LOG gets a
// byte for each. Those from the $FAULT_FIRST-th to the $FAULT_LAST-th meet $FAULT, which is `kill`, `stop`,
// `kill-caller`, `hold` (the call waits while there is a file `hold`), `repeat`, `spoil` (for `pwrite64` or `pread64`),
// or the number of an error. After a `+`, the call is carried out all the same.
// No call counts while there is a file `calls-mended`.
// Reads of fewer than $FAULT_LEAST_READ bytes, if that is set, are left alone. Those of a file whose path
// matches $FAULT_LOCKED never return. Those that match $FAULT_SLOW take 0.3 s while there is a file `hold`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_logstep(void) {
    char program[PATH_MAX] = "";
    return readlink("/proc/self/exe", program, sizeof program - 1) > 0 &&
           !fnmatch("*/@(logstep|examples/*)", program, FNM_EXTMATCH);
}

enum { REPEAT = -1, SPOIL = -2 };

// Gives one of those, or the error that the call is to meet, or 0.
static int fault(const char *call, const char *path) {
    const char *locked = getenv("FAULT_LOCKED");
    while (locked && path && !strcmp(call, "pread64") && !fnmatch(locked, path, 0)) pause();
    const char *slow = getenv("FAULT_SLOW");
    if (slow && path && !strcmp(call, "pread64") && !fnmatch(slow, path, 0) && access("hold", F_OK) == 0) usleep(300000);
    if (!path || fnmatch(getenv("FAULT_CALL"), call, FNM_EXTMATCH) ||
        fnmatch(getenv("FAULT_PATH"), path, FNM_EXTMATCH) || !is_logstep())
        return 0;
    if (access("calls-mended", F_OK) == 0) return 0;
    int log = syscall(SYS_openat, AT_FDCWD, getenv("FAULT_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
    long count = syscall(SYS_write, log, ".", 1) == 1 ? lseek(log, 0, SEEK_CUR) : 0;
    close(log);
    if (count < atol(getenv("FAULT_FIRST")) || count > atol(getenv("FAULT_LAST"))) return 0;
    const char *what = getenv("FAULT");
    if (!strcmp(what, "kill") || !strcmp(what, "stop")) {
        kill(0, what[0] == 'k' ? SIGKILL : SIGSTOP);
        // Another thread may take the signal, and stop this one only after its call.
        usleep(100000);
    }
    if (!strcmp(what, "kill-caller")) raise(SIGKILL);
    if (!strcmp(what, "repeat")) return REPEAT;
    if (!strcmp(what, "spoil")) return SPOIL;
    while (!strcmp(what, "hold") && access("hold", F_OK) == 0) usleep(20000);
    return atoi(what);
}

static const char *path_of(long descriptor, char *path) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", (int)descriptor);
    return readlink(link, path, PATH_MAX - 1) > 0 ? path : NULL;
}

// Gives the plain path for one that goes by way of an open folder.
static const char *plain(const char *given, char *path) {
    int folder, rest;
    if (sscanf(given, "/proc/self/fd/%d%n", &folder, &rest) != 1 || !path_of(folder, path)) return given;
    return strncat(path, given + rest, PATH_MAX - 1 - strlen(path));
}

static int is_short(long bytes) {
    return getenv("FAULT_LEAST_READ") && bytes < atol(getenv("FAULT_LEAST_READ"));
}

static long write_spoilt(long file, const char *bytes, long count, long offset) {
    long written = syscall(SYS_pwrite64, file, bytes, count, offset);
    if (written > 0) syscall(SYS_pwrite64, file, &(char){bytes[written / 2] ^ 4}, 1, offset + written / 2);
    return written;
}

static long read_spoilt(long file, char *bytes, long count, long offset) {
    long read = syscall(SYS_pread64, file, bytes, count, offset);
    if (read > 0) bytes[read / 2] ^= 4;
    return read;
}

// No such call has more than five arguments, and each fits a register.
#define SPOILT(call, path, failure)                                                      \
    long spoilt_##call(long a, long b, long c, long d, long e) __asm__(#call);           \
    long spoilt_##call(long a, long b, long c, long d, long e) {                         \
        long (*real)(long, long, long, long, long) = dlsym(RTLD_NEXT, #call);            \
        __attribute__((unused)) char buffer[PATH_MAX] = "";                              \
        int error = fault(#call, (const char *)(path));                                  \
        int is_read = !strcmp(#call, "pread64");                                         \
        if (error == SPOIL && is_read) return read_spoilt(a, (char *)b, c, d);           \
        if (error == SPOIL) return write_spoilt(a, (const char *)b, c, d);               \
        if (error == REPEAT) real(a, b, c, d, e);                                        \
        if (error <= 0) return real(a, b, c, d, e);                                      \
        if (getenv("FAULT")[0] == '+') real(a, b, c, d, e);                              \
        errno = error;                                                                   \
        return failure;                                                                  \
    }

#define PLAIN(argument) plain((const char *)argument, buffer)

SPOILT(open64, a, -1) SPOILT(opendir, a, 0) SPOILT(statx, b, -1)
SPOILT(mkdir, PLAIN(a), -1) SPOILT(rmdir, a, -1) SPOILT(unlink, a, -1)
SPOILT(rename, a, -1) SPOILT(linkat, PLAIN(d), -1)
SPOILT(pread64, is_short(c) ? NULL : path_of(a, buffer), -1)
SPOILT(pwrite64, path_of(a, buffer), -1)
SPOILT(fsync, path_of(a, buffer), -1)
