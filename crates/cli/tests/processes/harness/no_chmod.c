// Refuses every `chmod` of a file on storage, as some servers with NFS 4 ACLs do.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int chmod(const char *path, mode_t mode) {
    return errno = EPERM, -1;
}

int fchmod(int descriptor, mode_t mode) {
    char link[32], start[8] = {0};
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, start, sizeof start - 1) < 0 || strcmp(start, "/memfd:")) return errno = EPERM, -1;
    return ((__typeof__(&fchmod))dlsym(RTLD_NEXT, "fchmod"))(descriptor, mode);
}
