// Lets a process outlive a page of a mapped file that the disk can't give, which raises SIGBUS.
// The page becomes zeros, and its mapping is marked, so that its user drops what it has made of it.
#pragma once
#include <errno.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <sys/mman.h>
#include <unistd.h>

typedef struct {
    _Atomic uint64_t start, stop, lost;
} Mapping;

static struct {
    Mapping *mappings; // up to the first whose `start` is 0. One whose `stop` is 0 has gone.
    uintptr_t page;
    struct sigaction earlier;
} guard;

static void on_bus_error(int number, siginfo_t *info, void *context) {
    const uintptr_t at = (uintptr_t)info->si_addr;
    const int flags = MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, before = errno;
    int is_ours = 0;
    for (Mapping *each = guard.mappings; info->si_code == BUS_ADRERR && each->start; each++)
        if (each->start <= at && at < each->stop) {
            each->lost = 1;
            is_ours = 1;
        }
    void *page = (void *)(at - at % guard.page);
    if (!is_ours || mmap(page, guard.page, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED) {
        sigaction(number, &guard.earlier, NULL);
        raise(number);
    }
    errno = before;
}

static int guard_mappings(Mapping *mappings) {
    const struct sigaction action = {.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO};
    struct sigaction earlier;
    guard.mappings = mappings;
    guard.page = sysconf(_SC_PAGESIZE);
    if (sigaction(SIGBUS, &action, &earlier)) return -1;
    if (earlier.sa_sigaction != on_bus_error) guard.earlier = earlier;
    return 0;
}
