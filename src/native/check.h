// Checks that keep every loop inside its arrays, whatever Python passes.
#pragma once
#include <Python.h>
#include <string.h>

#include "job.h"

// Fits a buffer to `rank` axes. Extra leading axes are merged. Missing ones have size -1.
static const char *fit_axes(Array *x, const Py_buffer *view, int rank) {
    for (int i = 0; i < rank; i++) {
        x->size[i] = -1;
        x->step[i] = 0;
    }
    for (int from = view->ndim - 1; from >= 0; from--) {
        int to = max(rank - view->ndim + from, 0);
        long size = view->shape[from], step = view->strides[from];
        if (size > 1 && step % view->itemsize) return "is not aligned";
        if (x->size[to] == -1 || x->size[to] == 1) {
            x->size[to] = size;
            x->step[to] = step;
        } else if (size < 2 || !view->len || step == x->size[to] * x->step[to]) {
            x->size[to] *= size;
        } else {
            return "has leading axes that can't be merged without a copy";
        }
    }
    return view->len && (uintptr_t)view->buf % view->itemsize ? "is not aligned" : NULL;
}

// Fills `x` from a buffer that must match `rule`, one array of a signature in job.h. `sizes` has
// what is known of each letter, or -1. Returns what is wrong, or NULL.
static const char *fit(Array *x, const Py_buffer *view, const char *rule, long *sizes) {
    const char *axes = strchr(rule, ':') + 1;
    const char *format = view->format + strspn(view->format, "@=<");
    int rank = strcspn(axes, " "), flags = axes - rule;
    int written = memchr(rule, '!', flags) != NULL;
    char type = axes[-2], code = strlen(format) == 1 ? *format : 0;
    if (type == 'i' && code != 'i' && code != 'I') return "must be of 32-bit integers";
    if (type == 'f' && code != 'f') return "must be float32";
    if (type == 'x' && code != 'f' && code != 'H') return "must be float32 or uint16";
    if (written && view->readonly) return "is read-only";
    const char *problem = fit_axes(x, view, rank);
    if (problem) return problem;
    x->at = view->buf;
    x->half = view->itemsize == 2;
    for (int i = 0; i < rank; i++) {
        x->axes[i] = axes[i];
        long *known = &sizes[(int)axes[i]];
        if (x->size[i] == -1) x->size[i] = *known == -1 || written ? 1 : *known; // inputs broadcast
        if (*known != -1 && *known != x->size[i]) return "has a size that doesn't match the others";
        *known = x->size[i];
    }
    if (x->size[rank - 1] < 2 || view->len == 0) x->step[rank - 1] = view->itemsize;
    int strided = x->step[rank - 1] != view->itemsize && !memchr(rule, '~', flags);
    return strided ? "must be contiguous along its last axis" : NULL;
}

static int is_schedule(const long *merges, long count) {
    long top = 0;
    for (long i = 0; i < count; i++) {
        top++;
        if (top > MAX_DEPTH || merges[i] < 0 || merges[i] >= top) return 0;
        top -= merges[i];
    }
    return top == 1;
}

static int all_within(const Array *indices, long largest) {
    for (long i = 0; indices->at && i < indices->size[0]; i++)
        if (index_at(indices, i) < 0 || index_at(indices, i) > largest) return 0;
    return 1;
}

#define NEED(condition, problem) if (!(condition)) return problem

// What is wrong with a job's numbers and indices, or NULL. Indices can change between calls.
static const char *check_values(int kernel, const Job *job) {
    const long *n = job->integer, spare_keys = SIZE('S') - SIZE('T');
    if (kernel == KERNEL_matmul || kernel == KERNEL_matmul_rounded) {
        NEED(is_schedule(n + 1, job->ints - 1), "the merges are not a schedule");
        for (int i = FIRST_A; i < (kernel == KERNEL_matmul ? job->arrays : FIRST_A + 1); i += 3)
            NEED(job->array[i].size[1] % (job->ints - 1) == 0, "the leaves don't divide K");
    } else if (kernel == KERNEL_pack) {
        for (int i = 1; i < job->arrays; i++)
            NEED(n[PACK_LEAVES] > 0 && job->array[i].size[1] % n[PACK_LEAVES] == 0,
                 "the leaves don't divide K");
    } else if (kernel == KERNEL_add || kernel == KERNEL_add_bf16) {
        NEED(job->ints == job->arrays - 1 && is_schedule(n, job->ints), "that is not a schedule");
    } else if (kernel == KERNEL_activation || kernel == KERNEL_activation_backward) {
        for (int i = 2; i <= (kernel == KERNEL_activation ? 2 : 3); i++)
            NEED(!job->array[i].at || job->array[i].half == job->array[1].half,
                 "the inputs must have one type");
    } else if (kernel == KERNEL_rotary) {
        NEED(SIZE('D') == 2 * SIZE('E'), "the tables must be half as wide as a head");
        NEED(all_within(&job->array[4], SIZE('P') - 1), "a position is outside the tables");
    } else if (kernel == KERNEL_attention || kernel == KERNEL_attention_backward) {
        NEED(job->real[0] > 0, "the scale must be positive");
        NEED(n[GROUP] > 0 && n[FIRST_HEAD] >= 0, "the group or the first head is out of range");
        NEED(n[FIRST_HEAD] + SIZE('H') <= n[GROUP] * SIZE('G'), "a query head has no key head");
        if (kernel == KERNEL_attention && n[CAUSAL])
            NEED(spare_keys >= 0 && all_within(&job->array[9], spare_keys), "past the last key");
        const Array *bands = job->array + 11;
        if (kernel == KERNEL_attention && bands->at) {
            NEED(bands[1].at && SIZE('N') >= SIZE('S') / 128, "a band has no slot or no stamp");
            NEED(((uintptr_t)bands->at | bands->step[0] | bands->step[1]) % 64 == 0,
                 "the bands must be aligned to 64 bytes");
        }
    } else if (kernel == KERNEL_delta_rule || kernel == KERNEL_delta_rule_backward) {
        NEED(SIZE('R') && SIZE('W') % SIZE('R') == 0, "the value heads don't divide the values");
        NEED(SIZE('Z') < 0 || SIZE('Z') == SIZE('K') * (SIZE('W') / SIZE('R')),
             "a state must have a number for each key feature and value feature");
    } else if (kernel == KERNEL_cross_entropy_leaves || kernel == KERNEL_cross_entropy_backward) {
        NEED(kernel != KERNEL_cross_entropy_leaves || SIZE('E') == 3, "stats must have 3 columns");
        NEED(SIZE('L') && SIZE('C') % SIZE('L') == 0, "the leaves don't divide the logits");
    }
    return NULL;
}
