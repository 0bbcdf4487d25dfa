// Work stealing. A job is cut into one part for each of its rank's threads, and a part into steps.
// A thread takes steps from the front of its own part. Idle threads take them from the back, and
// so do the host's other ranks while they wait, if the job's arrays are in memory that they share.
#pragma once
#include <alloca.h>
#include <string.h>

#include "job.h"
#include "wait.h"

enum {
    MAX_THREADS = 1024,
    OFFERED_ARRAYS = 64, // a job with more arrays or integers stays with its rank
    OFFERED_INTEGERS = 256,
    LONG_RUN = 8, // so many steps of a product pack their other operand little more than all do
};

// The steps that nobody has taken. One word, so that a thief needs no lock, and can't be misled by
// a job that ended while it looked.
typedef struct {
    _Alignas(8) uint32_t front;
    uint32_t back : 31, offered : 1;
} Steps;

typedef struct {
    _Alignas(64) _Atomic Steps left;
    _Atomic float stolen;   // the fraction that thieves took of this thread's recent parts
    long start[2], size[2]; // on the job's two axes that may be split
    long cut, step;         // which of the two the steps run along, and their length
    // Whether the operand that every step of a product reads is in panels. A thief reads it before
    // it has taken steps, and so perhaps while the next job is published.
    _Atomic int packed;
} Part;

// What a rank is working on. Whoever has taken steps may read the rest, until it reports them done.
typedef struct {
    _Alignas(64) Word parts, least; // the steps that a thread takes at once, if it isn't behind
    _Alignas(64) Word unfinished, sleeps, failed;
    _Alignas(64) Loop loop;
    const char *axes;
    Job job;
    Array array[OFFERED_ARRAYS];
    long integer[OFFERED_INTEGERS];
    Part part[MAX_THREADS];
} Work;

// Ranks fork after this is mapped, so that it, the kernels and the shared arrays have the same
// addresses in all of them.
typedef struct {
    _Alignas(64) Word idle;
    Work work[];
} Board;

static Work own_work;
static struct {
    Board *board; // NULL if this process works alone
    long rank, ranks, ranges;
    const uintptr_t (*range)[2]; // the memory that all ranks have
    double helped;               // seconds, in all
} host;
static _Thread_local int joined; // only the thread that computes offers work, and steals it

static void run_steps(Work *work, const Part *part, long first, long count) {
    Job piece = work->job, *job = &piece;
    size_t bytes = job->arrays * sizeof(Array);
    job->array = memcpy(alloca(bytes), job->array, bytes);
    for (int i = 0; i < 2 && work->axes[i]; i++) {
        const char axis = work->axes[i];
        const long skip = i == part->cut ? first * part->step : 0, start = part->start[i] + skip;
        job->start[axis - 'A'] = start;
        SIZE(axis) = i == part->cut ? min(count * part->step, part->size[i] - skip) : part->size[i];
        for (Array *x = job->array; x < job->array + job->arrays; x++) {
            char *found = strchr(x->axes, axis);
            if (found && x->at) x->at += start * x->step[found - x->axes];
        }
    }
    if (work->loop(job)) work->failed = 1;
    if (atomic_fetch_sub(&work->unfinished, count) == count && work->sleeps)
        wake_all(&work->unfinished);
}

static long idle_ranks(void) { return host.board ? host.board->idle : 0; }

// Nobody can take steps from a run that has begun. But each run of a product's steps may pack one
// operand again, and then they are long, unless thieves are near.
static void run_own(Work *work, Part *part) {
    for (Steps old = part->left; old.front < old.back; old = part->left) {
        const long left = old.back - old.front, idle = old.offered ? idle_ranks() : 0;
        long count = max(work->least, left / 2);
        if (part->packed || idle || part->stolen > 0.05f) count = left / max(4, 2 * idle);
        count = min(max(count, 1), left);
        Steps rest = {old.front + count, old.back, old.offered};
        if (atomic_compare_exchange_strong(&part->left, &old, rest))
            run_steps(work, part, old.front, count);
    }
}

// Runs one thief's share of what is left of a part. Returns whether there was any.
static int steal(Work *work, Part *part, long thieves, int other_rank) {
    for (Steps old = part->left; old.front < old.back && old.offered >= other_rank;) {
        const long shares = (thieves + 1) * (part->packed ? 3 : 1); // more thieves may come
        const long count = min(ceil_div(old.back - old.front, shares), LONG_RUN);
        Steps rest = {old.front, old.back - count, old.offered};
        if (atomic_compare_exchange_strong(&part->left, &old, rest)) {
            run_steps(work, part, rest.back, count);
            return 1;
        }
    }
    return 0;
}

// Looks at the nearest ranks first, which are those of this one's TP group.
static int help_another_rank(void) {
    for (long distance = 1; distance < 2 * host.ranks; distance++) {
        if ((host.rank ^ distance) >= host.ranks) continue;
        Work *work = &host.board->work[host.rank ^ distance];
        for (long i = 0; i < work->parts; i++)
            if (steal(work, &work->part[i], idle_ranks(), 1)) return 1;
    }
    return 0;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

// Helps until the word leaves `old`, or there has been nothing to do for `spins` looks and then
// for `seconds`. Offers wake nobody, which would cost every job a system call: sleepers take naps.
static void help_while(Word *word, uint32_t old, long spins, double seconds) {
    const double shortest_nap = 5e-5, longest_nap = 2e-3;
    double slept = 0;
    host.board->idle++;
    for (long spun = 0; *word == old;) {
        const double began = now();
        if (help_another_rank()) {
            host.helped += now() - began;
            slept = spun = 0;
        } else if (spun < spins) {
            spin(word, old, 64);
            spun += 64;
        } else if (slept < seconds) {
            const double nap = shortest_nap + (slept / 16 < longest_nap ? slept / 16 : longest_nap);
            sleep_on(word, old, nap);
            slept += nap;
        } else {
            break;
        }
    }
    host.board->idle--;
}

static int is_shared(const char *at) {
    for (long i = 0; i < host.ranges; i++)
        if (host.range[i][0] <= (uintptr_t)at && (uintptr_t)at < host.range[i][1]) return 1;
    return 0;
}

static int can_offer(const Job *job) {
    if (!joined || job->arrays > OFFERED_ARRAYS || job->ints > OFFERED_INTEGERS) return 0;
    for (const Array *x = job->array; x < job->array + job->arrays; x++)
        if (x->at && !is_shared(x->at)) return 0;
    return 1;
}
