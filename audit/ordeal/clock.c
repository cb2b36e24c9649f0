// LD_PRELOAD: gives a process wrong clocks.
//   CLOCK_SHIFT_FILE  holds the seconds that are added to the time of day, and may change at any moment
//   CLOCK_PERCENT     the pace of the monotonic clock; 100 is right
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define BILLION 1000000000LL
static __typeof__(&clock_gettime) real_clock;
static __typeof__(&syscall) real_syscall;
static volatile int64_t *shift;
static int64_t percent, began;

static int64_t nanos(const struct timespec *it) { return it->tv_sec * BILLION + it->tv_nsec; }

// Multiplies the time since the start by a fraction.
static struct timespec stretch(const struct timespec *it, int64_t by, int64_t over) {
    int64_t then = began + (nanos(it) - began) * by / over;
    return (struct timespec){then / BILLION, then % BILLION};
}

__attribute__((constructor)) static void start(void) {
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    shift = mmap(NULL, sizeof *shift, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT_FILE"), O_RDONLY), 0);
    percent = atoi(getenv("CLOCK_PERCENT"));
    struct timespec now;
    real_clock(CLOCK_MONOTONIC, &now);
    began = nanos(&now);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = real_clock(clock, now);
    if (!result && clock == CLOCK_REALTIME) now->tv_sec += *shift;
    if (!result && clock == CLOCK_MONOTONIC) *now = stretch(now, percent, 100);
    return result;
}

// Rust waits until a moment of the monotonic clock, which the kernel must be given by its own.
long syscall(long number, ...) {
    long a[6];
    va_list more;
    va_start(more, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(more, long);
    va_end(more);
    struct timespec deadline;
    if (number == SYS_futex && (a[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && a[3]) {
        deadline = stretch((struct timespec *)a[3], 100, percent);
        a[3] = (long)&deadline;
    }
    return real_syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
