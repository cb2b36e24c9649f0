// Carries packets between peers as the internet would: through each sender's uplink, and then over a distance.
// It reads them from the TUN device `lines`, and writes them back when they are due. Peer N is 127.0.1.N.
// Its input is the number of peers, and for each its uplink in kbit/s and its delay to every peer in microseconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define QUEUE_US 100000
#define JITTER_US 5000
#define HOSTS 256
#define MOST_HELD (1 << 20)

struct packet {
    long due, size;
    unsigned char bytes[1500];
};

static struct packet *heap[MOST_HELD];
static long held, kbit[HOSTS], busy_until[HOSTS], delay[HOSTS][HOSTS], last_due[HOSTS][HOSTS];

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void push(struct packet *it) {
    long at = held++;
    for (; at && heap[(at - 1) / 2]->due > it->due; at = (at - 1) / 2) heap[at] = heap[(at - 1) / 2];
    heap[at] = it;
}

static struct packet *pop(void) {
    struct packet *first = heap[0], *last = heap[--held];
    long at = 0;
    for (long child; (child = 2 * at + 1) < held; at = child) {
        child += child + 1 < held && heap[child + 1]->due < heap[child]->due;
        if (heap[child]->due >= last->due) break;
        heap[at] = heap[child];
    }
    heap[at] = last;
    return first;
}

// Says when a packet arrives, unless its uplink's queue is full. None overtakes another on its path.
static int schedule(struct packet *it, long now) {
    int from = it->bytes[15], to = it->bytes[19];
    if (it->size < 20 || it->bytes[0] >> 4 != 4 || !kbit[from] || busy_until[from] > now + QUEUE_US) return 0;
    busy_until[from] = fmax(busy_until[from], now) + it->size * 8000 / kbit[from];
    long due = busy_until[from] + delay[from][to] - JITTER_US * log(1 - drand48());
    it->due = last_due[from][to] = fmax(due, last_due[from][to] + 1);
    return held < MOST_HELD;
}

int main(void) {
    int peers, tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    struct ifreq name = {.ifr_name = "lines", .ifr_flags = IFF_TUN | IFF_NO_PI};
    if (scanf("%d", &peers) != 1 || peers >= HOSTS || ioctl(tun, TUNSETIFF, &name)) return 1;
    for (int from = 1; from <= peers; from++)
        for (int to = 0; to <= peers; to++)
            if (scanf("%ld", to ? &delay[from][to] : &kbit[from]) != 1) return 1;

    for (struct packet *next = malloc(sizeof *next);;) {
        for (int i = 0; i < 64 && (next->size = read(tun, next->bytes, sizeof next->bytes)) > 0; i++)
            if (schedule(next, now_us())) push(next), next = malloc(sizeof *next);
        while (held && heap[0]->due <= now_us()) {
            struct packet *it = pop();
            if (write(tun, it->bytes, it->size) < 0) return 1;
            free(it);
        }
        poll(&(struct pollfd){tun, POLLIN}, 1, held ? 1 : -1);
    }
}
