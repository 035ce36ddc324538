// Preloaded into nodes. While the symbolic link `full`, `sync` or `read` exists in $FAULT_DIRECTORY,
// writes, syncs or reads of the files below its target fail.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_fault(int descriptor, const char *name, int error_number) {
    char link[PATH_MAX], directory[PATH_MAX], path[PATH_MAX];
    snprintf(link, sizeof link, "%s/%s", getenv("FAULT_DIRECTORY"), name);
    ssize_t length = readlink(link, directory, sizeof directory);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (length < 0 || readlink(link, path, sizeof path) < length || memcmp(path, directory, length)) {
        return 0;
    }
    errno = error_number;
    return 1;
}

ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    return has_fault(descriptor, "full", ENOSPC) ? -1 : syscall(SYS_pwrite64, descriptor, data, size, offset);
}

ssize_t pread64(int descriptor, void *data, size_t size, off64_t offset) {
    return has_fault(descriptor, "read", EIO) ? -1 : syscall(SYS_pread64, descriptor, data, size, offset);
}

int fdatasync(int descriptor) {
    return has_fault(descriptor, "sync", EIO) ? -1 : syscall(SYS_fdatasync, descriptor);
}

int fsync(int descriptor) {
    return has_fault(descriptor, "sync", EIO) ? -1 : syscall(SYS_fsync, descriptor);
}
