// Makes every file system pass for Lustre, as far as striping goes. It is written from Lustre's
// documents and headers, and proves nothing of a real one.
//
// A folder's layout is kept in an ordinary extended attribute, and is inherited from above. The top has
// LUSTRE_STRIPES stripes of 3 MiB in the pool `disk`, or no layout if that variable is unset. With
// LUSTRE_OLD, composite layouts are refused. Each file that is made is noted in LUSTRE_LOG, with its
// layout as the options of `lfs setstripe`. Each sync is noted in LUSTRE_LOG.synced.
//
// With GPFS, they pass for that instead, and each file that is opened for direct reading is noted in LUSTRE_LOG.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define KEPT_IN "user.lustre"

enum { V1 = 0x0BD10BD0, V3 = 0x0BD30BD0, COMPOSITE = 0x0BD60BD0 };

struct plain {
    uint32_t magic, pattern;
    uint64_t object[2];
    uint32_t stripe_size;
    int16_t stripe_count, first_target;
    char pool[16];
};

struct entry {
    uint32_t id, flags;
    uint64_t start, end;
    uint32_t offset, size, rest[4];
};

struct composite {
    uint32_t magic, size, generation;
    uint16_t flags, count, mirrors, rest[7];
    struct entry entries[];
};

static ssize_t name(int descriptor, char path[PATH_MAX]) {
    char link[32];
    sprintf(link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, PATH_MAX - 1);
}

static void note(int descriptor, const char *extension) {
    char path[PATH_MAX] = {0}, log_path[PATH_MAX];
    sprintf(log_path, "%s%s", getenv("LUSTRE_LOG"), extension);
    FILE *log = fopen(log_path, "ae");
    if (name(descriptor, path) > 0) fprintf(log, "%s\n", path);
    fclose(log);
}

static ssize_t inherited(int descriptor, void *layout, size_t room) {
    char path[PATH_MAX] = {0};
    if (name(descriptor, path) < 0) return -1;
    for (char *slash; (slash = strrchr(path, '/')); *slash = 0) {
        ssize_t size = getxattr(path, KEPT_IN, layout, room);
        if (size > 0) return size;
    }
    const char *stripes = getenv("LUSTRE_STRIPES");
    if (!stripes) return errno = ENODATA, -1;
    struct plain top = {V3, 1, {0, 0}, 3 << 20, atoi(stripes), 0, "disk"};
    memcpy(layout, &top, sizeof top);
    return sizeof top;
}

// The components must cover the file without gaps, and each must end on a whole stripe.
static int is_valid(const void *layout, size_t size) {
    const struct composite *all = layout;
    if (all->magic != COMPOSITE) return size == (all->magic == V1 ? 32 : all->magic == V3 ? 48 : 0);
    uint64_t covered = 0;
    for (const struct entry *it = all->entries; it < all->entries + all->count; it++) {
        const struct plain *plain = layout + it->offset;
        if (it->offset < sizeof *all + all->count * sizeof *it || it->offset + it->size > size) return 0;
        if (!is_valid(plain, it->size) || plain->first_target != -1) return 0;
        if (it->id || it->flags || it->start != covered || it->end <= it->start) return 0;
        if (it->end != UINT64_MAX && it->end % (plain->stripe_size ?: 1 << 20)) return 0;
        covered = it->end;
    }
    return all->size == size && !all->mirrors && covered == UINT64_MAX && !getenv("LUSTRE_OLD");
}

static void print(FILE *log, const void *layout) {
    const struct composite *all = layout;
    const struct plain *plain = layout;
    if (all->magic != COMPOSITE) {
        fprintf(log, " -c %d", plain->stripe_count);
        if (plain->stripe_size) fprintf(log, " -S %uM", plain->stripe_size >> 20);
        if (plain->magic == V3) fprintf(log, " -p %s", plain->pool);
        return;
    }
    for (const struct entry *it = all->entries; it < all->entries + all->count; it++) {
        fprintf(log, it->end == UINT64_MAX ? " -E -1" : " -E %luM", it->end >> 20);
        print(log, layout + it->offset);
    }
}

int fstatfs64(int descriptor, struct statfs64 *found) {
    int status = REAL(fstatfs64)(descriptor, found);
    found->f_type = getenv("GPFS") ? 0x47504653 : 0x0BD00BD0;
    return status;
}

ssize_t fgetxattr(int descriptor, const char *name, void *value, size_t room) {
    if (strcmp(name, "lustre.lov")) return REAL(fgetxattr)(descriptor, name, value, room);
    return inherited(descriptor, value, room);
}

int fsetxattr(int descriptor, const char *name, const void *value, size_t size, int flags) {
    int is_layout = !strcmp(name, "lustre.lov");
    if (is_layout && !is_valid(value, size)) return errno = EINVAL, -1;
    return REAL(fsetxattr)(descriptor, is_layout ? KEPT_IN : name, value, size, flags);
}

int fsync(int descriptor) {
    note(descriptor, ".synced");
    return REAL(fsync)(descriptor);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int descriptor = REAL(open64)(path, flags, va_arg(rest, mode_t));
    va_end(rest);
    uint64_t layout[512];
    if (descriptor >= 0 && flags & O_DIRECT) note(descriptor, "");
    if (descriptor >= 0 && flags & O_CREAT && !getenv("GPFS")) {
        FILE *log = fopen(getenv("LUSTRE_LOG"), "ae");
        fputs(path, log);
        if (inherited(descriptor, layout, sizeof layout) > 0) print(log, layout);
        fputs("\n", log);
        fclose(log);
    }
    return descriptor;
}
