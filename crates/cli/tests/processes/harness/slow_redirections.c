// Preloaded, this has a shell pause whenever it redirects its stdout, or puts it back.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>

int dup2(int from, int to) {
    while (to == STDOUT_FILENO && usleep(300000) != 0) {}
    int (*real)(int, int) = dlsym(RTLD_NEXT, "dup2");
    return real(from, to);
}
