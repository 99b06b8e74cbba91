// Preloaded, this aborts a process that syncs a manifest, as a bug that strikes every leader would.
// The probe with which an excluded host tries that folder is no manifest.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char name[32], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", file);
    if (readlink(name, path, sizeof path - 1) > 0 && strstr(path, "/manifests/") &&
        !strstr(path, ".probe")) {
        prctl(PR_SET_DUMPABLE, 0);
        abort();
    }
    return syscall(SYS_fsync, file);
}
