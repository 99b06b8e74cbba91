// Preloaded, this fails every look at a file named `flaky`, as a sick file server would.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>

int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    const char *name = path ? strrchr(path, '/') : NULL;
    if (name && strcmp(name, "/flaky") == 0) {
        errno = EIO;
        return -1;
    }
    int (*real)(int, const char *, int, unsigned, void *) = dlsym(RTLD_NEXT, "statx");
    return real(folder, path, flags, mask, found);
}
