// Preloaded, this is a client that has not heard of `mv out old`: it finds and lists `old` as `out`.
// Like Linux's for NFS and FUSE, it asks its server about a name once that is to be made. The answer
// for `results` shows that its listing is out of date.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>

static int knows_name, knows_listing;

int linkat(int from_folder, const char *from, int folder, const char *path, int flags) {
    int (*real)(int, const char *, int, const char *, int) = dlsym(RTLD_NEXT, "linkat");
    const char *end = strstr(path, "/results");
    knows_name |= end && !strcmp(end, "/results/out");
    knows_listing |= end && !strcmp(end, "/results");
    return real(from_folder, from, folder, path, flags);
}

static const char *on_the_server(const char *path, char *copy) {
    if (!path || knows_name) return path;
    snprintf(copy, PATH_MAX, "%s", path);
    for (char *name = copy; (name = strstr(name, "/results/out")); name++) {
        char *end = name + strlen("/results/out");
        if (*end == '/' || *end == 0) memcpy(end - 3, "old", 3);
    }
    return copy;
}

int open64(const char *path, int flags, int mode) {
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64");
    return real(on_the_server(path, (char[PATH_MAX]){0}), flags, mode);
}

int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    int (*real)(int, const char *, int, unsigned, void *) = dlsym(RTLD_NEXT, "statx");
    return real(folder, on_the_server(path, (char[PATH_MAX]){0}), flags, mask, found);
}

DIR *opendir(const char *path) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    return real(on_the_server(path, (char[PATH_MAX]){0}));
}

struct dirent64 *readdir64(DIR *folder) {
    struct dirent64 *(*real)(DIR *) = dlsym(RTLD_NEXT, "readdir64"), *entry = real(folder);
    if (entry && !knows_listing && !strcmp(entry->d_name, "old")) strcpy(entry->d_name, "out");
    return entry;
}
