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

INLINE uint32_t widest_lane(Words x) {
    uint32_t top = 0;
    UNROLLED(i, LANES) top = x[i] > top ? x[i] : top;
    return top;
}

// Each term is fma(x, 1 / quantum, offset), held within the cap, where NaN becomes its negative.
static int add_rounded(const Job *job) {
    const float cap = job->integer[0];
    const Floats offset = splat(SIZE('E') ? FLOAT(4, 0) : 0), most = splat(cap);
    ROWS(r) {
        Row sums = FLOAT_ROW(0, r), x = FLOAT_ROW(2, r);
        const Floats inverse = splat(1 / FLOAT(3, r));
        Words top_value = {0}, top_term = {0};
        VECTORS(i, x.size) {
            ASK_PAST(i, sums, x);
            const Floats value = load(x, i), term = fmadd(value, inverse, offset);
            top_value = wider(top_value, (Words)absolute(value));
            top_term = wider(top_term, (Words)absolute(term));
            const Words whole = nearest(-maximum(-maximum(term, -most), -most));
            store(sums, i, (Floats)(job->integer[1] ? whole : whole + (Words)load(sums, i)));
        }
        *(int32_t *)ROW(1, r).at |= (widest_lane(top_term) > ((Words)most)[0] ? SATURATED : 0) |
                                    (widest_lane(top_value) >= 0x7F800000 ? NOT_FINITE : 0);
    }
    return 0;
}
