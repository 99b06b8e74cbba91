// Preloaded, this leaves the list of checksums out of the first listing of each staging folder that has
// it, as a cache would that was filled before the list was written.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>

static __thread char listed[PATH_MAX], last_hidden[PATH_MAX];

DIR *opendir(const char *path) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    snprintf(listed, sizeof listed, "%s", path);
    return real(path);
}

struct dirent64 *readdir64(DIR *folder) {
    struct dirent64 *(*real)(DIR *) = dlsym(RTLD_NEXT, "readdir64"), *entry = real(folder);
    int is_list = entry && strcmp(entry->d_name, "checksums.tsv") == 0;
    if (!is_list || fnmatch("*.staging*", listed, 0) != 0 || strcmp(listed, last_hidden) == 0)
        return entry;
    strcpy(last_hidden, listed);
    return real(folder);
}
