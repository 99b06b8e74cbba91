// Preloaded, this kills a process that syncs a manifest, as a bug that strikes every leader would.
// The probe with which an excluded host tries that folder is no manifest.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char name[32], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", file);
    if (readlink(name, path, sizeof path - 1) > 0 && strstr(path, "/manifests/") &&
        !strstr(path, ".probe")) {
        raise(SIGKILL);
    }
    return syscall(SYS_fsync, file);
}
