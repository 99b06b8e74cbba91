// Preloaded, this makes each read from the file `R1` in the current folder take a tenth of a second.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *bytes, size_t count, off64_t offset) {
    struct stat file, slow;
    if (fstat(descriptor, &file) == 0 && stat("R1", &slow) == 0 && file.st_dev == slow.st_dev &&
        file.st_ino == slow.st_ino) {
        usleep(100000);
    }
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    return real(descriptor, bytes, count, offset);
}
