// Preloaded into a node, this gives it a wrong clock, or makes calls fail as on a troubled machine.
//
// WALL_SHIFT_S shifts the wall clock. One read in 50 fails while the file FAIL_WHILE exists.
// FAIL_CALL is "read", "lookup" or "thread". Of those calls, only number FAIL_NUMBER fails. A lookup
// counts if its path begins with FAIL_UNDER.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long shift;
static atomic_long calls_left;
static const char *flag, *failing_call = "", *folder = "";

__attribute__((constructor)) static void set_up(void) {
    shift = atol(getenv("WALL_SHIFT_S") ?: "0");
    flag = getenv("FAIL_WHILE");
    failing_call = getenv("FAIL_CALL") ?: "";
    folder = getenv("FAIL_UNDER") ?: "";
    calls_left = atol(getenv("FAIL_NUMBER") ?: "0");
    srandom(getpid());
}

static int fails(const char *call) { return strcmp(call, failing_call) == 0 && --calls_left == 0; }

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += shift;
    return result;
}

ssize_t pread(int file, void *to, size_t size, off_t at) {
    if (fails("read") || (flag && random() % 50 == 0 && access(flag, F_OK) == 0)) return errno = EIO, -1;
    return syscall(SYS_pread64, file, to, size, at);
}

ssize_t pread64(int file, void *to, size_t size, off_t at) { return pread(file, to, size, at); }

int statx(int from, const char *path, int flags, unsigned mask, struct statx *result) {
    const char *volatile name = path; // Rust passes null, to learn whether there is such a call.
    if (name && strncmp(name, folder, strlen(folder)) == 0 && fails("lookup")) return errno = EIO, -1;
    return syscall(SYS_statx, from, path, flags, mask, result);
}

int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*run)(void *), void *with) {
    if (fails("thread")) return EAGAIN;
    return ((__typeof__(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, how, run, with);
}
