/* Preloaded into a node. It fails calls while a trigger file exists in $IO_ERROR_DIRECTORY. */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_extension(int descriptor, const char *extension) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/shard-")) {
        return 0;
    }
    const char *dot = strrchr(path, '.');
    return dot && strcmp(dot, extension) == 0;
}

/* Returns whether the trigger exists and applies to the descriptor, and stores the trigger's path. */
static int find_trigger(const char *name, int descriptor, const char *extension, char path[PATH_MAX]) {
    snprintf(path, PATH_MAX, "%s/%s", getenv("IO_ERROR_DIRECTORY"), name);
    return access(path, F_OK) == 0 && has_extension(descriptor, extension);
}

/* Fails once, as Linux reports a writeback error once: a retry would succeed. */
int fdatasync(int descriptor) {
    char trigger[PATH_MAX];
    if (find_trigger("fail-log-sync", descriptor, ".log", trigger) && unlink(trigger) == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fdatasync, descriptor);
}

/* The first sector of a base file is unreadable until it is written again. */
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t position) {
    char trigger[PATH_MAX];
    if (position == 0 && find_trigger("fail-base-read", descriptor, ".base", trigger)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, position);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t position) {
    char trigger[PATH_MAX];
    if (position == 0 && find_trigger("fail-base-read", descriptor, ".base", trigger)) {
        unlink(trigger);
    }
    return syscall(SYS_pwrite64, descriptor, buffer, length, position);
}
