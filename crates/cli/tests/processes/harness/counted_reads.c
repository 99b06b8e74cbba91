// Preloaded, this notes the size of each read from a file of reads in the file `served` of the current folder.
// For as long as that folder has a file `hold`, the read does not return.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *bytes, size_t count, off64_t offset) {
    ssize_t read = ((__typeof__(&pread64))dlsym(RTLD_NEXT, "pread64"))(descriptor, bytes, count, offset);
    char link[32], path[PATH_MAX] = {0};
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (read > 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/reads/")) {
        FILE *log = fopen("served", "ae");
        fprintf(log, "%zd\n", read);
        fclose(log);
        while (access("hold", F_OK) == 0) usleep(10000);
    }
    return read;
}
