// Preloaded, this waits to make the report's draft until there is a file `wake`, and says so with a
// file `drafting`. Its host is killed as soon as the draft is made.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64");
    if (!strstr(path, "/report.json.")) return real(path, flags, mode);
    mknod("drafting", S_IFREG | 0644, 0);
    while (access("wake", F_OK) != 0) usleep(20000);
    real(path, flags, mode);
    return kill(0, SIGKILL);
}
