// Runs jobs from standard input on the Arm LOOPS, so that no Python is needed under the emulator.
#include <stdio.h>
#include <stdlib.h>

#include "job.h"

void *scratch(size_t bytes) {
    static void *at;
    free(at);
    return at = aligned_alloc(64, round_up(bytes, 64));
}

static void *take(size_t bytes) {
    void *at = malloc(bytes + 1);
    if (fread(at, 1, bytes, stdin) != bytes) exit(1);
    return at;
}

int main(void) {
    for (long head[2]; fread(head, sizeof head, 1, stdin);) { // the kernel, and the memory's size
        Job *job = take(sizeof(Job));
        job->array = take(job->arrays * sizeof(Array));
        job->integer = take(job->ints * sizeof(long));
        char *memory = take(head[1]);
        for (Array *x = job->array; x < job->array + job->arrays; x++)
            if (x->at) x->at = memory + (uintptr_t)x->at; // sent as an offset
        if (LOOPS[head[0]](job)) return 1;
        fwrite(memory, 1, head[1], stdout), fflush(stdout);
        free(memory), free(job->array), free(job->integer), free(job);
    }
}
