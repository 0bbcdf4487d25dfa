// Checks that keep every loop inside its arrays, whatever Python passes.
#pragma once
#include <Python.h>
#include <string.h>

#include "job.h"

// Fits a buffer to `rank` axes. Extra leading axes are merged. Missing ones have size -1.
static const char *fit_axes(Array *x, const Py_buffer *view, int rank) {
    for (int i = 0; i < rank; i++) x->size[i] = -1, x->step[i] = 0;
    for (int from = view->ndim - 1, to = rank - 1; from >= 0; from--, to -= to > 0) {
        long size = view->shape[from], step = view->strides[from];
        if (size > 1 && step % view->itemsize) return "is not aligned";
        if (x->size[to] == -1 || x->size[to] == 1) x->size[to] = size, x->step[to] = step;
        else if (size < 2 || view->len == 0 || step == x->size[to] * x->step[to]) x->size[to] *= size;
        else return "has leading axes that can't be merged without a copy";
    }
    return view->len && (uintptr_t)view->buf % view->itemsize ? "is not aligned" : NULL;
}

// Fills `x` from a buffer that must match `rule`, one array of a signature in job.h. `sizes` has
// what is known of each letter, or -1. Returns what is wrong, or NULL.
static const char *fit(Array *x, const Py_buffer *view, const char *rule, long *sizes) {
    const char *axes = strchr(rule, ':') + 1, *format = view->format + strspn(view->format, "@=<");
    int rank = strcspn(axes, " "), flags = axes - rule, written = memchr(rule, '!', flags) != NULL;
    char type = axes[-2];
    if (type == 'i' && strcmp(format, "i") && strcmp(format, "I")) return "must be of 32-bit integers";
    if (type == 'f' && strcmp(format, "f")) return "must be float32";
    if (type == 'x' && strcmp(format, "f") && strcmp(format, "H")) return "must be float32 or uint16";
    if (written && view->readonly) return "is read-only";
    const char *problem = fit_axes(x, view, rank);
    if (problem) return problem;
    x->at = view->buf, x->half = view->itemsize == 2;
    for (int i = 0; i < rank; i++) {
        long *known = &sizes[(int)(x->axes[i] = axes[i])];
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
    for (long i = 0; i < count; top -= merges[i++])
        if (++top > MAX_DEPTH || merges[i] < 0 || merges[i] >= top) return 0;
    return top == 1;
}

static int all_within(const Array *indices, long largest) {
    for (long i = 0; indices->at && i < indices->size[0]; i++)
        if (index_at(indices, i) < 0 || index_at(indices, i) > largest) return 0;
    return 1;
}

// What is wrong with a job's numbers and indices, or NULL. Indices can change between calls.
static const char *check_values(int kernel, const Job *job) {
    const long *n = job->integer;
    switch (kernel) {
    case KERNEL_matmul:
        if (!is_schedule(n + 1, job->ints - 1)) return "the merges are not a schedule";
        for (int i = 1; i < job->arrays; i += 3)
            if (job->array[i].size[1] % (job->ints - 1)) return "the leaves don't divide the summed axis";
        return NULL;
    case KERNEL_add:
        return job->ints == job->arrays - 1 && is_schedule(n, job->ints) ? NULL : "the merges are not a schedule";
    case KERNEL_rotary:
        if (SIZE('D') != 2 * SIZE('E')) return "the tables must be half as wide as a head";
        return all_within(&job->array[4], SIZE('P') - 1) ? NULL : "a position is outside the tables";
    case KERNEL_attention:
        if (n[CAUSAL] && (SIZE('T') > SIZE('S') || !all_within(&job->array[5], SIZE('S') - SIZE('T'))))
            return "a query is past the last key";
        // fall through
    case KERNEL_attention_backward:
        if (!(job->real[0] > 0)) return "the scale must be positive";
        if (n[GROUP] < 1 || n[FIRST_HEAD] < 0 || n[FIRST_HEAD] + SIZE('H') > n[GROUP] * SIZE('G'))
            return "a query head has no key head";
        return NULL;
    case KERNEL_cross_entropy_leaves:
        if (SIZE('E') != 3) return "the statistics must have 3 columns";
        // fall through
    case KERNEL_cross_entropy_backward:
        return SIZE('L') && SIZE('C') % SIZE('L') == 0 ? NULL : "the leaves don't divide the logits";
    }
    return NULL;
}
