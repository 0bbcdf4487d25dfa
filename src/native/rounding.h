// A leaf's gradient, rounded to whole quanta and added to integer sums.
#pragma once
#include "int8.h"
#include "rows.h"

// To the nearest integer, and to the even one of two. It must fit 32 bits.
INLINE Words nearest(Floats x) {
#if defined(AVX512)
    return (Words)_mm512_cvtps_epi32(x);
#elif defined(ISA_avx2)
    return (Words)_mm256_cvtps_epi32(x);
#elif defined(NEON)
    return (Words)vcvtnq_s32_f32(x);
#else
    UNROLLED(i, LANES) x[i] = __builtin_rintf(x[i]);
    return (Words)converted(x, Mask);
#endif
}

// Rounds the values of one row, and remembers the largest magnitudes that it has met.
typedef struct {
    float inverse, offset, cap;
    Words top_value, top_term;
} Rounder;

// The term is fma(x, 1 / quantum, offset), held within the cap, where NaN becomes its negative.
INLINE Floats add_term(Rounder *r, Floats sums, Floats x) {
    const Floats term = fmadd(x, splat(r->inverse), splat(r->offset)), least = splat(-r->cap);
    r->top_value = wider(r->top_value, (Words)absolute(x));
    r->top_term = wider(r->top_term, (Words)absolute(term));
    return (Floats)((Words)sums + nearest(-maximum(-maximum(term, least), least)));
}

INLINE int any_over(Words sizes, float limit) {
    return !all_finite((Floats)(sizes > (Words)splat(limit))); // a true lane is NaN
}

// Threads may have other columns of the same row. The bits LARGEST are a float32: the least normal
// power of two that no value has exceeded, or 0 after only zeros.
static __attribute__((noinline)) void merge_flags(int32_t *flags, uint32_t top, int saturated) {
    const int32_t size = top >= LARGEST ? LARGEST : (top + 0x7FFFFF) & LARGEST;
    const int32_t raised = (saturated ? SATURATED : 0) | (top >= LARGEST ? NOT_FINITE : 0);
    int32_t old = __atomic_load_n(flags, __ATOMIC_RELAXED), merged;
    do merged = (size > (old & LARGEST) ? size | (old & ~LARGEST) : old) | raised;
    while (!__atomic_compare_exchange_n(flags, &old, merged, 1, __ATOMIC_RELAXED, __ATOMIC_RELAXED));
}

INLINE void raise_flags(const Rounder *r, char *flags) {
    if (!flags) return;
    const union { int32_t bits; float value; } largest = {
        __atomic_load_n((int32_t *)flags, __ATOMIC_RELAXED) & LARGEST};
    const int saturated = any_over(r->top_term, r->cap);
    if (__builtin_expect(!saturated && !any_over(r->top_value, largest.value), 1)) return;
    uint32_t top = 0;
    UNROLLED(i, LANES) top = r->top_value[i] > top ? r->top_value[i] : top;
    merge_flags((int32_t *)flags, top, saturated);
}

static int add_rounded(const Job *job) {
    const int first = job->integer[1];
    ROWS(r) {
        Row sums = FLOAT_ROW(0, r), x = FLOAT_ROW(2, r);
        Rounder rounder = {1 / FLOAT(3, r), SIZE('E') ? FLOAT(4, 0) : 0, job->integer[0]};
        VECTORS(i, x.size) {
            ASK_PAST(i, sums, x);
            store(sums, i, add_term(&rounder, first ? splat(0) : load(sums, i), load(x, i)));
        }
        raise_flags(&rounder, ROW(1, r).at);
    }
    return 0;
}
