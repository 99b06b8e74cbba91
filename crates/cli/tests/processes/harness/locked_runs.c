// Preloaded, this holds up a node's sync of any file of runs for ever, and first creates `locked`.
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char name[32], path[4096] = "";
    snprintf(name, sizeof name, "/proc/self/fd/%d", file);
    if (getenv("LOGSTEP_NODE") && readlink(name, path, sizeof path - 1) > 0 &&
        !fnmatch("*.state/runs/*.*", path, 0)) {
        close(creat("locked", 0644));
        for (;;) pause();
    }
    return syscall(SYS_fsync, file);
}
