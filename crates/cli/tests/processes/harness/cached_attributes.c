// Preloaded, this is a client that remembers a lane's attributes, in the folder `cache`. Like an NFS
// client, it gives those when it is asked by name, and the true ones for a file that has been opened,
// unless `NOCTO` is set. A request that forces it to ask the server gets the true ones in any case.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int cached_statx(int, const char *, int, unsigned, struct statx *) __asm__("statx");
int cached_statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int (*real)(int, const char *, int, unsigned, struct statx *) = dlsym(RTLD_NEXT, "statx");
    int result = real(folder, path, flags, mask, found);
    if (result != 0 || flags & AT_STATX_FORCE_SYNC) return result;
    char name[64], opened[4096] = "";
    if (!*path && getenv("NOCTO")) {
        snprintf(name, sizeof name, "/proc/self/fd/%d", folder);
        if (readlink(name, opened, sizeof opened - 1) > 0) path = opened;
    }
    if (!strstr(path, ".lane.fq")) return result;
    snprintf(name, sizeof name, "cache/%llu", found->stx_ino);
    int entry = open(name, O_RDWR | O_CREAT | O_CLOEXEC, 0644);
    if (read(entry, found, sizeof *found) == 0) result = write(entry, found, sizeof *found) < 0 ? -1 : 0;
    close(entry);
    return result;
}
