// Preloaded, this holds up every read from the third quarter of the file `R1`, for as long as there is a
// file `hold`. Both are in the current folder.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *bytes, size_t count, off64_t offset) {
    struct stat file, held;
    if (fstat(descriptor, &file) == 0 && stat("R1", &held) == 0 && file.st_dev == held.st_dev &&
        file.st_ino == held.st_ino && offset * 4 / (held.st_size + 1) == 2) {
        while (access("hold", F_OK) == 0) usleep(20000);
    }
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    return real(descriptor, bytes, count, offset);
}
