// Preloaded, this sends $TRIP_SIGNAL to its process group just before the group's $TRIP_AT-th change to
// a name in the file system, and first creates $TRIP_SIGN. $TRIP_FILE has a byte for each change so far.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

static void count(void) {
    int file = open(getenv("TRIP_FILE"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
    if (write(file, ".", 1) == 1 && lseek(file, 0, SEEK_CUR) == atoi(getenv("TRIP_AT"))) {
        close(creat(getenv("TRIP_SIGN"), 0644));
        kill(0, atoi(getenv("TRIP_SIGNAL")));
        // Another thread may take the signal, and stop this one only after its call.
        usleep(100000);
    }
    close(file);
}

// No such call has more than five arguments, and each fits a register.
#define COUNTED(call)                                                                      \
    int counted_##call(long a, long b, long c, long d, long e) __asm__(#call);             \
    int counted_##call(long a, long b, long c, long d, long e) {                           \
        count();                                                                           \
        return ((int (*)(long, long, long, long, long))dlsym(RTLD_NEXT, #call))(a, b, c, d, e); \
    }

COUNTED(rename) COUNTED(link) COUNTED(linkat) COUNTED(symlink)
COUNTED(mkdir) COUNTED(rmdir) COUNTED(unlink) COUNTED(unlinkat)
