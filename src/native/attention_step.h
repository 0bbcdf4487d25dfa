// Attention for one new token of each sequence, as in decoding.
//
// Its time goes into reading the cache. So keys and values are used as they are read, by all the
// heads that share them. The chains are those of attention_block.h: over features for a score, and
// in key order for the softmax and the result.
#pragma once
#include "attention_block.h"

enum { STEP_HEADS = 16, STEP_KEYS = TOGETHER * LANES };

// Runs the destination's chains from +0 through all of `x`.
static __attribute__((noinline)) void run_chains(Destination dest, Operand x, Mode mode) {
    memset(dest.to, 0, 4 * dest.rows * dest.stride);
    read_operand((Destination){dest.to, dest.stride, 0, dest.a, dest.rows, dest.a_stride}, x, mode);
}

// Packs the left operand of `run_chains`, whose spare rows are zeros.
static void pack_left(float *to, long stride, long rows, Operand x, Mode mode) {
    pack_lines(to, stride, x, mode);
    memset(to + x.width * stride, 0, 4 * (rows - x.width) * stride);
}

// Turns one head's scores into exp((score - the largest) * scale).
INLINE void exponentiate_row(float *scores, long keys, float scale) {
    const long padded = round_up(keys, STEP_KEYS);
    for (long key = keys; key < padded; key++) scores[key] = -INFINITY;
    Floats tops = splat(-FLT_MAX), x[TOGETHER];
    VECTORS(key, padded) tops = maximum(*(Floats *)(scores + key), tops);
    float top = tops[0];
    UNROLLED(i, LANES) top = GREATER(tops[i], top);
    for (long key = 0; key < padded; key += STEP_KEYS) {
        Floats *at = (Floats *)(scores + key);
        UNROLLED(i, TOGETHER) x[i] = (at[i] - top) * scale;
        exp_together(x, SOFTMAX_FLOOR);
        UNROLLED(i, TOGETHER) at[i] = x[i];
    }
}

// The sums of some rows in key order, side by side so that they hide each other's latency.
INLINE void sum_in_key_order(float *sums, const float *e, long stride, long keys, int rows) {
    float sum[4] = {0};
    for (long key = 0; key < keys; key++) UNROLLED(r, rows) sum[r] += e[r * stride + key];
    UNROLLED(r, rows) sums[r] = sum[r];
}

// The lines of `q` and `out` are heads that share the keys `k` and the values `v`. Each head may
// have one of the `sinks`, which is the score of a last key that has no value.
static int attend_once(Operand out, Operand q, Operand k, Operand v, const float *sinks,
                       float scale, Mode mode) {
    const long keys = k.width, scores = keys + (sinks != NULL);
    const long rows = q.width > 1 ? round_up(q.width, 4) : 1;
    const long stride = round_up(max(scores, max(q.depth, out.depth)), 64) + 16;
    float totals[STEP_HEADS], *left = scratch(8 * rows * round_up(stride, 1024));
    if (!left) return -1;
    float *sums = left + rows * stride;
    const Destination dest = {sums, stride, 0, left, rows, stride};
    pack_left(left, stride, rows, q, mode);
    run_chains(dest, k, mode);
    for (long i = 0; i < q.width; i++) {
        if (sinks) sums[i * stride + keys] = sinks[i];
        exponentiate_row(sums + i * stride, scores, scale);
    }
    if (rows == 1) sum_in_key_order(totals, sums, stride, scores, 1);
    for (long i = 0; i + 4 <= rows; i += 4)
        sum_in_key_order(totals + i, sums + i * stride, stride, scores, 4);
    pack_left(left, stride, rows, (Operand){(char *)sums, q.width, keys, 4 * stride, 4}, mode);
    if (keys) run_chains(dest, transposed(v), mode);
    for (long i = 0; i < q.width; i++) {
        const Row line = {out.at + i * out.line_step, out.depth, out.half};
        const Floats *sum = (Floats *)(sums + i * stride);
        const float inverse = 1 / totals[i];
        VECTORS(j, out.depth) store(line, j, keys ? sum[j / LANES] * inverse + 0.0f : splat(0));
    }
    return 0;
}

// It reads only the keys in each query's span, however many the arrays have.
static int attention_step(const Job *job) {
    const Array *x = job->array;
    const long group = job->integer[GROUP];
    const long first_head = job->integer[FIRST_HEAD] + job->start['H' - 'A'];
    const Mode mode = mode_of(job->integer[ATTEND_BF16]);
    for (long b = 0; b < SIZE('B'); b++) {
        const Array starts = integers_of(&x[STARTS], b), stops = integers_of(&x[STOPS], b);
        long from = 0, to = index_at(&x[OFFSETS], b) + 1;
        if (starts.at && stops.at) {
            to = max(min(index_at(&stops, 0), to), 0);
            from = min(max(index_at(&starts, 0), 0), to);
        }
        for (long h = 0, heads; h < SIZE('H'); h += heads) {
            heads = min(min(group - (first_head + h) % group, SIZE('H') - h), STEP_HEADS);
            Operand q = positions(&x[QUERY], b, h, 0, heads);
            Operand out = positions(&x[OUT], b, h, 0, heads);
            q.line_step = x[QUERY].step[2];
            out.line_step = x[OUT].step[2];
            const Operand k = positions(&x[KEY], b, (first_head + h) / group, from, to - from);
            const Operand v = positions(&x[VALUE], b, (first_head + h) / group, from, to - from);
            const float *sinks = NULL;
            if (x[SINKS].at) sinks = (float *)(x[SINKS].at + b * x[SINKS].step[0]) + h;
            if (attend_once(out, q, k, v, sinks, job->real[0], mode)) return -1;
        }
    }
    return 0;
}

INLINE int is_step(const Job *job) {
    const Array *x = job->array;
    const int plain = !x[SEEDS].at && !x[VISIBLE].at;
    return plain && SIZE('T') == 1 && job->integer[CAUSAL] && x[OFFSETS].at;
}
