// Preloaded, this leaves withdrawn folders out of a listing, as a cache would that is older than they
// are. Like an NFS client, it asks the server again once the folder has been opened as a file.
// With $KEEPS_LISTINGS it does not, like some FUSE clients.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static __thread char last_opened[PATH_MAX];
static __thread int is_fresh;

int open64(const char *path, int flags, int mode) {
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64");
    snprintf(last_opened, sizeof last_opened, "%s", path);
    return real(path, flags, mode);
}

DIR *opendir(const char *path) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    is_fresh = strcmp(path, last_opened) == 0 && !getenv("KEEPS_LISTINGS");
    return real(path);
}

struct dirent64 *readdir64(DIR *folder) {
    struct dirent64 *(*real)(DIR *) = dlsym(RTLD_NEXT, "readdir64"), *entry;
    do entry = real(folder);
    while (entry && !is_fresh && fnmatch("*.withdrawn", entry->d_name, 0) == 0);
    return entry;
}
