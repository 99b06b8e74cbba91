// Preloaded, this gives a tracer the stops of Linux before 4.8. There a thread that goes on from a
// filter's stop by `PTRACE_SYSCALL` stops again before the call is made.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <sys/wait.h>

enum { SYSCALL = 24, CONTINUE = 7, BY_FILTER = SIGTRAP | 7 << 8, AT_EDGE = SIGTRAP | 0x80 };

// The thread that a filter has stopped last, and the one whose further stop is due.
static __thread pid_t filtered, held;

long ptrace(int request, pid_t thread, void *address, void *data) {
    long (*real)(int, pid_t, void *, void *) = dlsym(RTLD_NEXT, "ptrace");
    if (thread == filtered && (request == SYSCALL || request == CONTINUE)) {
        filtered = 0;
        if (request == SYSCALL) {
            held = thread;
            return 0;
        }
    }
    return real(request, thread, address, data);
}

int waitid(idtype_t kind, id_t id, siginfo_t *found, int flags) {
    int (*real)(idtype_t, id_t, siginfo_t *, int) = dlsym(RTLD_NEXT, "waitid");
    int is_taken = !(flags & WNOWAIT);
    if (held) {
        *found = (siginfo_t){.si_code = CLD_TRAPPED};
        found->si_pid = held;
        found->si_status = AT_EDGE;
        if (is_taken) held = 0;
        return 0;
    }
    int result = real(kind, id, found, flags);
    if (result == 0 && is_taken && found->si_status == BY_FILTER) filtered = found->si_pid;
    return result;
}
