// Elementary functions and row sums, as in arithmetic/floats.py.
#pragma once
#include <float.h>
#include <math.h>

#include "vector.h"

#define EXP_FLOOR -87.0f
#define SOFTMAX_FLOOR -38.0f

INLINE Floats horner(const float *coefficients, int count, Floats x) {
    Floats total = splat(coefficients[0]);
    UNROLLED(i, count - 1) total = fmadd(total, x, splat(coefficients[i + 1]));
    return total;
}

enum { TOGETHER = 4 }; // more would not fit in the registers

// x = e^x = 2^n * e^r, for x up to 89, and 0 under `floor`. Each step waits for the one before,
// so it is taken for TOGETHER vectors at a time.
INLINE void exp_together(Floats *x, float floor) {
    static const float series[] = {0.0013814559f, 0.008368735f, 0.04166839f, 0.16666521f,
                                   0.49999994f,   1.0f,         1.0f};
    Floats shifted[TOGETHER], r[TOGETHER], p[TOGETHER];
    UNROLLED(i, TOGETHER) shifted[i] = fmadd(x[i], splat(1.442695f), splat(12583039.0f));
    UNROLLED(i, TOGETHER) r[i] = fmadd(shifted[i] - 12583039.0f, splat(-0.693359375f), x[i]);
    UNROLLED(i, TOGETHER) r[i] = fmadd(shifted[i] - 12583039.0f, splat(2.1219444e-4f), r[i]);
    UNROLLED(i, TOGETHER) p[i] = splat(series[0]);
    UNROLLED(k, 6) {
        UNROLLED(i, TOGETHER) p[i] = fmadd(p[i], r[i], splat(series[k + 1]));
    }
    UNROLLED(i, TOGETHER) p[i] *= (Floats)((Words)shifted[i] << 23);
    UNROLLED(i, TOGETHER) x[i] = if_less(x[i], splat(floor), splat(0), p[i]);
}

// Each activation takes one exp, of this. A sigmoid is 0 under -80, so nothing is subnormal.
INLINE Floats exponent(Floats x, long kind) {
    if (kind == GELU) return if_less(x * x * -0.5f, splat(-80), splat(-88), x * x * -0.5f);
    if (kind == TANH) x = absolute(x) + absolute(x);
    if (kind == TANH || kind == EXP) return if_less(splat(89), x, splat(89), x);
    if (kind == GELU_TANH) x *= fmadd(x * x, splat(0.07135481f), splat(1.5957692f));
    return if_less(x, splat(-80), splat(89), -x);
}

typedef struct {
    Floats value, slope;
} Activated;

INLINE Activated activate(Floats x, Floats e, long kind) {
    static const float odd[] = {-0.005717045f, 0.020650588f, -0.053743497f, 0.13331491f,
                                -0.33333284f};
    static const float tail[] = {-0.09107411f, 0.34036836f, -0.26678306f, 0.28294307f,
                                 0.022833185f, 0.11301433f, 0.09869829f};
    Floats z = x * x, a = absolute(x), s, y;
    switch (kind) {
    case RELU:
        return (Activated){(Floats)((Mask)x & ~(x <= 0)), if_less(splat(0), x, splat(1), splat(0))};
    case SILU:
        s = 1 / (1 + e);
        y = x * s;
        return (Activated){y, fmadd(y, 1 - s, s)};
    case GELU: {
        Floats t = 1 / fmadd(a, splat(0.25f), splat(1));
        s = horner(tail, 7, t) * t * e;
        s = if_less(x, splat(0), s, 1 - s);
        return (Activated){x * s, fmadd(x * 0.3989423f, e, s)};
    }
    case GELU_TANH:
        s = 1 / (1 + e);
        y = x * s;
        return (Activated){y,
                           fmadd(y * (1 - s), fmadd(z, splat(0.21406445f), splat(1.5957692f)), s)};
    case SIGMOID:
        s = 1 / (1 + e);
        return (Activated){s, s * (1 - s)};
    case TANH:
        s = fmadd(horner(odd, 5, z) * z, a, a);
        y = if_less(a, splat(0.625f), s, 1 - 2 / (e + 1));
        y = (Floats)((Words)y | ((Words)x & 0x80000000));
        return (Activated){y, fmadd(-y, y, splat(1))};
    default:
        return (Activated){e, e};
    }
}

// A row's sum has 16 lanes on every machine: element i joins lane i mod 16.
typedef struct {
    Floats lanes[16 / LANES];
} Sum;

// Adds x * y, the vectors at element i. Past the row's end the product must be zero.
INLINE void accumulate(Sum *sum, long i, Floats x, Floats y) {
    Floats *lanes = &sum->lanes[(unsigned long)i % 16 / LANES];
    *lanes = fmadd(x, y, *lanes);
}

// Adds the upper half of the lanes to the lower until one is left, and then +0.
INLINE float horizontal_sum(Sum sum) {
    Floats *x = sum.lanes;
    UNROLLED(pass, 2) {
        const int half = 8 / LANES >> pass;
        UNROLLED(i, half) x[i] += x[i + half];
    }
    UNROLLED(pass, __builtin_ctz(LANES)) *x = zip(*x, *x, 0) + zip(*x, *x, 1);
    return x[0][0] + 0.0f;
}
