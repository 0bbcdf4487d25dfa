// Waiting for a 32-bit word to change, in one process or across shared memory.
#pragma once
#include <limits.h>
#include <linux/futex.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

typedef _Atomic uint32_t Word;

// Whether the word left `old` within `spins` looks.
static inline int spin(Word *word, uint32_t old, long spins) {
    for (; spins > 0 && atomic_load(word) == old; spins--) {
#if defined(__x86_64__)
        __builtin_ia32_pause();
#elif defined(__aarch64__)
        __asm__ volatile("isb");
#endif
    }
    return atomic_load(word) != old;
}

// Sleeps if the word is `old`, until a wake, a signal or the time-out.
static inline void sleep_on(Word *word, uint32_t old, double seconds) {
    seconds = seconds > 1e9 ? 1e9 : seconds > 0 ? seconds : 0;
    struct timespec limit = {(time_t)seconds, (long)((seconds - (time_t)seconds) * 1e9)};
    syscall(SYS_futex, word, FUTEX_WAIT, old, &limit, NULL, 0);
}

static inline void wake_all(Word *word) {
    syscall(SYS_futex, word, FUTEX_WAKE, INT_MAX, NULL, NULL, 0);
}
