// Preloaded into a node, this puts its wall clock ahead by the seconds in the file CLOCK_FILE.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long *ahead_s;

__attribute__((constructor)) static void set_up(void) {
    int file = open(getenv("CLOCK_FILE"), O_RDONLY);
    ahead_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, file, 0);
    close(file);
}

static void shift(struct timespec *time) {
    if (ahead_s) time->tv_sec += *ahead_s;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) shift(time);
    return result;
}

// The kernel's times of arrival are by the same clock.
ssize_t recvmsg(int socket, struct msghdr *message, int flags) {
    ssize_t result = syscall(SYS_recvmsg, socket, message, flags);
    if (result < 0) return result;
    for (struct cmsghdr *it = CMSG_FIRSTHDR(message); it; it = CMSG_NXTHDR(message, it)) {
        int is_time = it->cmsg_type == SO_TIMESTAMPNS || it->cmsg_type == SO_TIMESTAMP;
        if (it->cmsg_level == SOL_SOCKET && is_time) shift((struct timespec *)CMSG_DATA(it));
    }
    return result;
}
