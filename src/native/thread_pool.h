// Running a job on several threads. Python starts them, and they wait here between jobs, where
// handing one over takes a microsecond and no interpreter lock.
#pragma once
#include <alloca.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "job.h"
#include "wait.h"

enum { SPINS = 20000, MAX_THREADS = 1024, HUGE_PAGE = 2 << 20, PART_ELEMENTS = 16384 };

static pthread_key_t scratch_key; // frees a thread's scratch memory when it ends

void *scratch(size_t bytes) {
    static _Thread_local size_t size;
    void *at = pthread_getspecific(scratch_key);
    if (at && bytes <= size) return at;
    free(at);
    // On a huge page, a packed block spreads evenly over the cache's sets.
    size_t unit = bytes > HUGE_PAGE / 8 ? HUGE_PAGE : 64;
    size = round_up(bytes, unit);
    at = aligned_alloc(unit, size);
    if (at && unit == HUGE_PAGE) madvise(at, size, MADV_HUGEPAGE);
    if (at) memset(at, 0, size); // unused lanes may be read, and must not start out subnormal
    pthread_setspecific(scratch_key, at);
    return at;
}

// A job cut into a grid of parts along one or two axes. `edge` adds up the parts' weights.
typedef struct {
    const Job *job;
    Loop loop;
    const char *axes;
    long parts[2];
    float edge[MAX_THREADS + 1];
} Grid;

static long part_unit(char axis) { return axis == 'C' || axis == 'N' ? 32 : axis == 'M' ? 8 : 1; }

// The grid whose largest part is cheapest. A part of a product also packs its rows and columns.
static void choose_grid(Grid *grid, long threads) {
    const Job *job = grid->job;
    const char *axes = grid->axes;
    long units[2] = {1, 1}, best = LONG_MAX;
    for (int i = 0; i < 2 && axes[i]; i++) units[i] = ceil_div(SIZE(axes[i]), part_unit(axes[i]));
    for (long down = axes[1] ? 1 : threads; down <= threads; down++) {
        long over = threads / down;
        long tall = ceil_div(units[0], down), wide = ceil_div(units[1], over);
        long cost = tall * wide + (axes[0] == 'M' ? tall / 2 + 2 * wide : 0);
        if (cost > best) continue;
        best = cost;
        grid->parts[0] = min(down, units[0]);
        grid->parts[1] = min(over, units[1]);
    }
}

// Where piece `index` of `count` begins. Weights count only if no piece could round to nothing.
static long cut(long units, long index, long count, const float *edge, long step) {
    double fraction = (edge[index * step] - *edge) / (edge[count * step] - *edge);
    return units < 6 * count ? units * index / count : (long)(units * fraction + 0.5);
}

static int run_part(const Grid *grid, long part) {
    Job piece = *grid->job;
    Job *job = &piece;
    size_t bytes = job->arrays * sizeof(Array);
    job->array = memcpy(alloca(bytes), grid->job->array, bytes);
    for (int i = 0; i < 2 && grid->axes[i]; i++) {
        char axis = grid->axes[i];
        long unit = part_unit(axis), units = ceil_div(SIZE(axis), unit), count = grid->parts[i];
        long step = i ? 1 : grid->parts[1], index = part / step % count;
        const float *edge = grid->edge + (i ? part - index : 0);
        long start = cut(units, index, count, edge, step) * unit;
        job->start[axis - 'A'] = start;
        SIZE(axis) = min(cut(units, index + 1, count, edge, step) * unit, SIZE(axis)) - start;
        for (Array *x = job->array; x < job->array + job->arrays; x++) {
            char *found = strchr(x->axes, axis);
            if (found && x->at) x->at += start * x->step[found - x->axes];
        }
    }
    return grid->loop(job);
}

static struct {
    Word threads, busy, jobs, unfinished, sleepers, failed;
    _Alignas(64) Word unclaimed[MAX_THREADS];                    // a flag for each part
    _Alignas(64) float seconds[MAX_THREADS], bonus[MAX_THREADS]; // a part weighs 1 + its bonus
    _Alignas(64) Grid grid;
} pool = {.threads = 1};

static void wait_for_change(Word *word, uint32_t old) {
    if (spin(word, old, SPINS)) return;
    pool.sleepers++;
    sleep_on(word, old, 1e9);
    pool.sleepers--;
}

static void claim(long part) {
    if (!pool.unclaimed[part] || !atomic_exchange(&pool.unclaimed[part], 0)) return;
    struct timespec began, ended;
    clock_gettime(CLOCK_MONOTONIC, &began);
    if (run_part(&pool.grid, part)) pool.failed = 1;
    clock_gettime(CLOCK_MONOTONIC, &ended);
    pool.seconds[part] = ended.tv_sec - began.tv_sec + 1e-9 * (ended.tv_nsec - began.tv_nsec);
    if (--pool.unfinished == 0 && pool.sleepers) wake_all(&pool.unfinished);
}

// A thread takes the same part of every job, so the rows that it wrote are in its own cache.
static void serve(uint32_t thread) {
    for (;;) {
        uint32_t threads = pool.threads, jobs = pool.jobs;
        if (thread >= min(threads, MAX_THREADS)) {
            sleep_on(&pool.threads, threads, 1e9);
        } else {
            claim(thread);
            wait_for_change(&pool.jobs, jobs);
        }
    }
}

// Cores differ in speed, so a thread that was quick with a long product gets more of the next jobs.
static void reweigh(long parts) {
    float mean = 0;
    for (long i = 0; i < parts; i++) mean += pool.seconds[i] / parts;
    for (long i = 0; i < parts && mean > 2e-4f; i++) {
        float bonus = 0.98f * pool.bonus[i] + 0.3f * (1 - pool.seconds[i] / mean);
        pool.bonus[i] = bonus < -0.45f ? -0.45f : bonus > 0.45f ? 0.45f : bonus;
    }
}

// Runs a job that touches `elements` values. If another caller has the pool, this one works alone.
static int run(Loop loop, const Job *job, const char *axes, long elements) {
    long threads = min(min(pool.threads, MAX_THREADS), elements / PART_ELEMENTS);
    if (threads < 2 || atomic_exchange(&pool.busy, 1)) return loop(job);
    pool.grid.job = job;
    pool.grid.loop = loop;
    pool.grid.axes = axes;
    choose_grid(&pool.grid, threads);
    const long parts = pool.grid.parts[0] * pool.grid.parts[1];
    pool.unfinished = parts;
    for (long i = 0; i < parts; i++) pool.grid.edge[i + 1] = pool.grid.edge[i] + 1 + pool.bonus[i];
    for (long part = 0; part < parts; part++) pool.unclaimed[part] = 1;
    pool.jobs++;
    if (pool.sleepers) wake_all(&pool.jobs);
    // The caller also takes what nobody has begun, so a thread that has no core delays nobody.
    for (long part = 0; part < parts; part++) claim(part);
    for (uint32_t left; (left = pool.unfinished) > 0;) wait_for_change(&pool.unfinished, left);
    if (axes[0] == 'M') reweigh(parts);
    int failed = atomic_exchange(&pool.failed, 0);
    pool.busy = 0;
    return -failed;
}

// A forked child has none of its parent's threads.
static void forget_pool(void) {
    memset(&pool, 0, sizeof pool);
    pool.threads = 1;
}
