// Preloaded, this has each node and command killed when the thread that started it ends, as a Python
// step's nodes are. That thread is held up for a while after each start, as on a busy machine.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

__attribute__((constructor)) static void die_with_parent(void) {
    if (getenv("LOGSTEP_NODE")) prctl(PR_SET_PDEATHSIG, SIGKILL);
}

int posix_spawnp(void *pid, void *program, void *actions, void *attributes, void *args, void *env) {
    int (*next)(void *, void *, void *, void *, void *, void *) = dlsym(RTLD_NEXT, "posix_spawnp");
    int error = next(pid, program, actions, attributes, args, env);
    usleep(200000);
    return error;
}
