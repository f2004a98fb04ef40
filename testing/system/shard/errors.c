// Preloaded into a member, this makes its calls fail or wait, as a troubled machine would.
//
// The file that TROUBLE names says how: "fail KIND N" makes the Nth call of that kind on its data
// folder fail, and then removes the file. "slow KIND N" makes each such call take N milliseconds.
// "stay KIND N" makes that call and all later ones fail. "full STORE 0" leaves no room for another
// store while there is one of that name. CLOCK_SPEED multiplies the speed of the monotonic clock.

#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static atomic_int calls;

static int is_kept(const char *store, const char *where) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s%s", getenv("DATA_DIR"), where, store);
    return syscall(SYS_faccessat, AT_FDCWD, path, F_OK) == 0;
}

static int fails(const char *kind, const char *path) {
    char text[64] = {0}, how[16], wanted[16];
    int number, file = syscall(SYS_openat, AT_FDCWD, getenv("TROUBLE"), O_RDONLY);
    if (file < 0) return 0;
    syscall(SYS_read, file, text, sizeof text - 1);
    close(file);
    if (sscanf(text, "%15s %15s %d", how, wanted, &number) != 3) return 0;
    if (strcmp(how, "full") == 0) {
        int is_copy = !strcmp(kind, "write") && strstr(path, ".sst") && !strstr(path, wanted);
        if (!is_copy || !(is_kept(wanted, "") || is_kept(wanted, "damaged/"))) return 0;
        errno = ENOSPC;
        return 1;
    }
    int is_table = !strcmp(kind, "read") && strstr(path, ".sst");
    if (strcmp(wanted, kind) && !(is_table && !strcmp(wanted, "table"))) return 0;
    if (strcmp(how, "slow") == 0) {
        usleep(number * 1000);
        return 0;
    }
    if (strcmp(how, "stay") == 0) return ++calls >= number;
    if (++calls != number) return 0;
    syscall(SYS_unlinkat, AT_FDCWD, getenv("TROUBLE"), 0);
    errno = EIO;
    return 1;
}

static int at_path(const char *kind, const char *volatile path) {
    const char *data = getenv("DATA_DIR");
    size_t length = strlen(data);
    return path && strncmp(path, data, length) == 0 && path[length] != '.' && fails(kind, path);
}

static int at_file(const char *kind, int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && at_path(kind, path);
}

#define WRAP(name, result, failure, is_due, parameters, arguments) \
    result name parameters { return is_due ? failure : REAL(name) arguments; }

WRAP(read, ssize_t, -1, at_file("read", f), (int f, void *b, size_t n), (f, b, n))
WRAP(pread, ssize_t, -1, at_file("read", f), (int f, void *b, size_t n, off_t o), (f, b, n, o))
WRAP(pread64, ssize_t, -1, at_file("read", f), (int f, void *b, size_t n, off_t o), (f, b, n, o))
WRAP(write, ssize_t, -1, at_file("write", f), (int f, const void *b, size_t n), (f, b, n))
WRAP(pwrite, ssize_t, -1, at_file("write", f), (int f, const void *b, size_t n, off_t o), (f, b, n, o))
WRAP(ftruncate, int, -1, at_file("write", f), (int f, off_t n), (f, n))
WRAP(rename, int, -1, at_path("write", a), (const char *a, const char *b), (a, b))
WRAP(mkdir, int, -1, at_path("write", p), (const char *p, mode_t m), (p, m))
WRAP(fsync, int, -1, at_file("sync", f), (int f), (f))
WRAP(fdatasync, int, -1, at_file("sync", f), (int f), (f))
WRAP(access, int, -1, at_path("stat", p), (const char *p, int m), (p, m))
WRAP(stat, int, -1, at_path("stat", p), (const char *p, struct stat *s), (p, s))
WRAP(statx, int, -1, at_path("stat", p),
     (int d, const char *p, int f, unsigned m, struct statx *s), (d, p, f, m, s))
WRAP(opendir, DIR *, NULL, at_path("list", p), (const char *p), (p))
WRAP(pthread_create, int, EAGAIN, fails("thread", ""),
     (pthread_t *t, const pthread_attr_t *a, void *(*run)(void *), void *with), (t, a, run, with))

int open(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return at_path("open", path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int open64(const char *path, int flags, ...) __attribute__((alias("open")));

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *speed = getenv("CLOCK_SPEED");
    if (result == 0 && clock == CLOCK_MONOTONIC && speed) {
        long nanoseconds = time->tv_nsec * atol(speed), second = 1000000000;
        *time = (struct timespec){time->tv_sec * atol(speed) + nanoseconds / second, nanoseconds % second};
    }
    return result;
}
