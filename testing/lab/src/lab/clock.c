// Preloaded into a node, this adds to its wall clock the nanoseconds in the file that
// KEELHAUL_TEST_SKEW names. The file is mapped, so a change takes effect at once.

#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const int64_t SECOND = 1000000000;
static const volatile int64_t *skew;
static int (*real)(clockid_t, struct timespec *);

__attribute__((constructor)) static void set_up(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    const char *path = getenv("KEELHAUL_TEST_SKEW");
    int file = path ? open(path, O_RDONLY) : -1;
    void *mapped = mmap(NULL, sizeof *skew, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    skew = mapped;
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    // The allocator asks for the time before any constructor has run.
    int result = real ? real(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && skew) {
        int64_t skewed = time->tv_sec * SECOND + time->tv_nsec + *skew;
        *time = (struct timespec){skewed / SECOND, skewed % SECOND};
    }
    return result;
}
