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

// Threads may have other columns of the same row.
INLINE void raise_flags(const Rounder *r, char *flags) {
    if (!flags) return;
    int raised = 0;
    if (!(__atomic_load_n((int32_t *)flags, __ATOMIC_RELAXED) & NOT_ZERO))
        raised = any_over(r->top_value, 0) ? NOT_ZERO : 0;
    if (__builtin_expect(any_over(r->top_term, r->cap), 0))
        raised |= SATURATED | (any_over(r->top_value, FLT_MAX) ? NOT_FINITE : 0);
    if (raised) __atomic_fetch_or((int32_t *)flags, raised, __ATOMIC_RELAXED);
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
