// Preloaded, this holds up a node's sync of any file of runs for ever, and first creates `locked`.
// A command that is started after that would wait for the file, if it inherited it. So each such start
// creates `inherited` or `free`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_of_runs(int file) {
    char name[48], path[4096] = "";
    snprintf(name, sizeof name, "/proc/thread-self/fd/%d", file);
    return getenv("LOGSTEP_NODE") && readlink(name, path, sizeof path - 1) > 0 &&
           !fnmatch("*.state/runs/*.*", path, 0);
}

int fsync(int file) {
    if (is_of_runs(file)) {
        close(creat("locked", 0644));
        for (;;) pause();
    }
    return syscall(SYS_fsync, file);
}

int posix_spawnp(void *pid, void *program, void *actions, void *attributes, void *args, void *env) {
    if (access("locked", F_OK) == 0) {
        int is_inherited = 0;
        for (int file = 0; file < 1024; file++) is_inherited |= is_of_runs(file);
        close(creat(is_inherited ? "inherited" : "free", 0644));
    }
    int (*next)(void *, void *, void *, void *, void *, void *) = dlsym(RTLD_NEXT, "posix_spawnp");
    return next(pid, program, actions, attributes, args, env);
}
