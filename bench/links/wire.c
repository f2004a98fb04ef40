// usage: wire MBIT ROUND_TRIP_MS LOSS QUEUE_MS
// Joins two new TUN devices, "near" and "far", by a link that is slow, long and lossy each way.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU = 1500, PACKETS = 1 << 17, BATCH = 64 };

static struct packet {
    double due;
    int size;
    char bytes[MTU];
} *ring;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int device(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    strcpy(request.ifr_name, name);
    if (ioctl(tun, TUNSETIFF, &request)) perror(name), exit(1);
    return tun;
}

int main(int count, char **words) {
    if (count != 5) return 2;
    double rate = atof(words[1]) * 1e6 / 8, delay = atof(words[2]) / 2000;
    double loss = atof(words[3]), queue = atof(words[4]) / 1000, free_at = 0;
    int near = device("near"), far = device("far");
    puts("ready"), fflush(stdout);
    int is_uplink = fork() != 0, from = is_uplink ? near : far, to = is_uplink ? far : near;
    srand48(time(0) + is_uplink);
    ring = calloc(PACKETS, sizeof *ring);
    for (unsigned long first = 0, next = 0;;) {
        for (int n = 0; n < BATCH; n++) {
            struct packet *it = &ring[next % PACKETS];
            if ((it->size = read(from, it->bytes, MTU)) <= 0) break;
            double at = now();
            if (drand48() < loss || free_at - at > queue || next - first == PACKETS - 1) continue;
            free_at = (free_at > at ? free_at : at) + it->size / rate;
            it->due = free_at + delay, next++;
        }
        for (; first < next && ring[first % PACKETS].due <= now(); first++) {
            // A packet that the other end does not take is one more that is lost.
            if (write(to, ring[first % PACKETS].bytes, ring[first % PACKETS].size) < 0) continue;
        }
        double wait = first < next ? ring[first % PACKETS].due - now() : 0.5;
        struct timespec timeout = {wait, (wait - (long)wait) * 1e9};
        if (wait > 0) ppoll(&(struct pollfd){from, POLLIN, 0}, 1, &timeout, 0);
    }
}
