// The kernels that work along rows. arithmetic/oracle.py states each one's order of operations.
#pragma once
#include "functions.h"

// Row r of the job's array n: as it is, in a known format, in float32, and its first value.
#define ROWS(r) for (long r = 0; r < SIZE('R'); r++)
#define ROW(n, r) row_of(&job->array[n], r, 0, SIZE('C'))
#define ROW_IN(half, n, r) ((Row){ROW(n, r).at, SIZE('C'), half})
#define FLOAT_ROW(n, r) ROW_IN(0, n, r)
#define FLOAT(n, r) (*(float *)ROW(n, r).at)

// Goes along a row TOGETHER vectors at a time. The body is compiled twice: for whole strips, whose
// length `n` is a constant, and for the rest. IN(row) is where vector j of the strip is.
enum { STRIP = TOGETHER * LANES };
#define STRIPS(size) UNROLLED(rest, 2) for (long at = rest * (size / STRIP * STRIP), \
    n = rest ? size - at : STRIP; n && at + n <= size; at += n)
#define IN(row) columns(row, at, n), j * LANES

// Asks for what lies a page or two past element i of some rows: mostly the next rows, and outputs
// too. The processor by itself keeps too few lines under way, and none during a row's second pass.
enum { LOOK_AHEAD = 1024 };
#define ASK_PAST(i, ...) UNROLLED(nth, sizeof((Row[]){__VA_ARGS__}) / sizeof(Row)) \
    ask_past((Row[]){__VA_ARGS__}[nth], i)

INLINE void ask_past(Row row, long i) {
    if (row.at) prefetch(columns(row, i + LOOK_AHEAD, 0).at);
}

// The same place in the next row, for `ask_past` in a second pass.
INLINE long below(Row row, long i) { return i + max(row.size - LOOK_AHEAD, 0); }

// A stack machine on strips short enough that its stack stays in the first-level cache. The
// processor's own prefetching loses track of many inputs.
// If it `rounds`, every value and every sum is rounded to bfloat16.
INLINE int add_rows(const Job *job, int rounds) {
    ROWS(r) {
        STRIPS(SIZE('C')) {
            Floats stack[MAX_DEPTH][TOGETHER], sum[TOGETHER];
            for (int i = 1, top = 0; i < job->arrays; i++, top++) {
                Row x = ROW(i, r);
                UNROLLED(j, TOGETHER) sum[j] = load(IN(x));
                UNROLLED(line, STRIP / 16) ASK_PAST(at + 16 * line, x);
                if (rounds) UNROLLED(j, TOGETHER) sum[j] = to_bf16(sum[j]);
                for (long merges = job->integer[i - 1]; merges > 0; merges--, top--) {
                    UNROLLED(j, TOGETHER) sum[j] = stack[top - 1][j] + sum[j];
                    if (rounds) UNROLLED(j, TOGETHER) sum[j] = to_bf16(sum[j]);
                }
                UNROLLED(j, TOGETHER) stack[top][j] = sum[j];
            }
            Row out = ROW(0, r);
            UNROLLED(line, STRIP / 16) ASK_PAST(at + 16 * line, out);
            UNROLLED(j, TOGETHER) store(IN(out), sum[j] + 0.0f);
        }
    }
    return 0;
}

static int add(const Job *job) { return add_rows(job, 0); }
static int add_bf16(const Job *job) { return add_rows(job, 1); }

static int convert(const Job *job) {
    ROWS(r) {
        Row out = ROW(0, r), x = ROW(1, r);
        VECTORS(i, x.size) store(out, i, load(x, i));
    }
    return 0;
}

static int row_sums(const Job *job) {
    ROWS(r) {
        Row x = ROW(1, r), y = ROW(2, r);
        Sum sum = {0};
        VECTORS(i, x.size) {
            ASK_PAST(i, x);
            accumulate(&sum, i, load(x, i), y.at ? load(y, i) : splat(1));
        }
        FLOAT(0, r) = horizontal_sum(sum);
    }
    return 0;
}

static int scatter_add(const Job *job) {
    ROWS(r) {
        long to = index_at(&job->array[1], r);
        if (to < 0 || to >= SIZE('V')) continue;
        Row out = FLOAT_ROW(0, to), x = ROW(2, r);
        VECTORS(i, x.size) store(out, i, load(out, i) + load(x, i));
    }
    return 0;
}

// Backward can give the forward result again too, for a caller that didn't keep it.
// Either all inputs are bfloat16, or none.
INLINE int activate_rows(const Job *job, long kind, int backward, int half) {
    ROWS(r) {
        Row dx = ROW(0, r), dy = ROW_IN(half, 1, r), x = ROW_IN(half, 1 + backward, r);
        Row up = ROW_IN(half, 2 + backward, r);
        Row dup = ROW(4 * backward, r), out = ROW(5 * backward, r);
        STRIPS(x.size) {
            Floats e[TOGETHER];
            UNROLLED(line, STRIP / 16) {
                ASK_PAST(at + 16 * line, x, up, out);
                if (backward) ASK_PAST(at + 16 * line, dy, dx, dup);
            }
            UNROLLED(j, TOGETHER) e[j] = exponent(load(IN(x)), kind);
            if (kind != RELU) exp_together(e, EXP_FLOOR);
            Activated y[TOGETHER]; // all before any store, so that their divisions overlap
            Floats u[TOGETHER], g[TOGETHER];
            UNROLLED(j, TOGETHER) y[j] = activate(load(IN(x)), e[j], kind);
            UNROLLED(j, TOGETHER) u[j] = up.at ? load(IN(up)) : splat(1);
            if (backward) UNROLLED(j, TOGETHER) g[j] = load(IN(dy));
            if (out.at) UNROLLED(j, TOGETHER) store(IN(out), y[j].value * u[j]);
            if (backward) UNROLLED(j, TOGETHER) store(IN(dx), g[j] * u[j] * y[j].slope);
            if (backward && dup.at) UNROLLED(j, TOGETHER) store(IN(dup), g[j] * y[j].value);
        }
    }
    return 0;
}

// SwiGLU is common enough for loops of its own.
INLINE int activate_any(const Job *job, int backward, int half) {
    long kind = job->integer[0];
    if (kind == SILU) return activate_rows(job, SILU, backward, half);
    return activate_rows(job, kind, backward, half);
}

static int activation(const Job *job) {
    return job->array[1].half ? activate_any(job, 0, 1) : activate_any(job, 0, 0);
}

static int activation_backward(const Job *job) {
    return job->array[1].half ? activate_any(job, 1, 1) : activate_any(job, 1, 0);
}

// A normalized row is (x - mean) * scale.
typedef struct {
    float mean, scale;
} Moments;

INLINE Moments moments(Row x, int center, float eps) {
    Sum sum = {0}, squares = {0};
    if (center) {
        VECTORS(i, x.size) accumulate(&sum, i, load(x, i), splat(1));
    }
    float mean = center ? horizontal_sum(sum) / x.size : 0;
    VECTORS(i, x.size) {
        Floats d = first_lanes(x.size - i, load(x, i) - mean, splat(0));
        accumulate(&squares, i, d, d);
    }
    return (Moments){mean, 1 / sqrtf(horizontal_sum(squares) / x.size + eps)};
}

INLINE int norm_rows(const Job *job, int half) {
    Row gain = FLOAT_ROW(2, 0), bias = FLOAT_ROW(3, 0);
    ROWS(r) {
        Row out = ROW(0, r), x = ROW_IN(half, 1, r);
        Moments m = moments(x, job->integer[0], job->real[0]);
        VECTORS(i, x.size) {
            ASK_PAST(below(x, i), x);
            ASK_PAST(i, out);
            Floats y = (load(x, i) - m.mean) * m.scale * load(gain, i);
            store(out, i, bias.at ? y + load(bias, i) : y);
        }
    }
    return 0;
}

static int norm(const Job *job) {
    return job->array[1].half ? norm_rows(job, 1) : norm_rows(job, 0);
}

INLINE int norm_rows_backward(const Job *job, int half) {
    Row gain = FLOAT_ROW(4, 0);
    int center = job->integer[0];
    ROWS(r) {
        Row dx = ROW(0, r), products = FLOAT_ROW(1, r), dy = FLOAT_ROW(2, r);
        Row x = ROW_IN(half, 3, r), addend = FLOAT_ROW(5, r);
        Moments m = moments(x, center, job->real[0]);
        Sum dots = {0}, sum = {0};
        VECTORS(i, x.size) {
            ASK_PAST(below(x, i), x, dy);
            Floats g = load(dy, i) * load(gain, i);
            Floats unit = (load(x, i) - m.mean) * m.scale; // past the row's end, it may overflow
            accumulate(&dots, i, g, first_lanes(x.size - i, unit, splat(0)));
            if (center) accumulate(&sum, i, g, splat(1));
        }
        float along = horizontal_sum(dots) / x.size,
              mean = center ? horizontal_sum(sum) / x.size : 0;
        VECTORS(i, x.size) {
            ASK_PAST(i, dx, products, addend);
            Floats d = load(dy, i), unit = (load(x, i) - m.mean) * m.scale;
            Floats g = fmadd(unit, splat(-along), d * load(gain, i) - mean) * m.scale;
            store(dx, i, addend.at ? g + load(addend, i) : g);
            store(products, i, d * unit);
        }
    }
    return 0;
}

static int norm_backward(const Job *job) {
    return job->array[3].half ? norm_rows_backward(job, 1) : norm_rows_backward(job, 0);
}

static int rotary(const Job *job) {
    const Array out = job->array[0], x = job->array[1];
    long half = SIZE('E'), heads = SIZE('H');
    float sign = job->integer[0] ? -1 : 1;
    ROWS(r) {
        long position = index_at(&job->array[4], r);
        Row cos = {ROW(2, position).at, half, 0}, sin = {ROW(3, position).at, half, 0};
        VECTORS(i, half) {
            const Floats c = load(cos, i), s = load(sin, i) * sign;
            Row from = {ROW(1, r).at, half, 0}, to = {ROW(0, r).at, half, out.half};
            for (long h = 0; h < heads; h++, from.at += x.step[1], to.at += out.step[1]) {
                const Row from_high = columns(from, half, half), to_high = columns(to, half, half);
                const Floats low = load(from, i), high = load(from_high, i);
                ASK_PAST(i, from, from_high, to, to_high);
                store(to, i, low * c - high * s);
                store(to_high, i, high * c + low * s);
            }
        }
    }
    return 0;
}

// Writes exp(x - max x) and returns its sum. The maximum ignores NaN, which the exp passes on.
INLINE float exponentials(Row out, Row x, float floor, float *largest) {
    Floats tops = splat(-FLT_MAX);
    VECTORS(i, x.size) tops = maximum(first_lanes(x.size - i, load(x, i), tops), tops);
    UNROLLED(pass, __builtin_ctz(LANES)) tops = maximum(zip(tops, tops, 0), zip(tops, tops, 1));
    float top = tops[0] + 0.0f;
    *largest = top;
    Sum sum = {0};
    STRIPS(x.size) {
        Floats e[TOGETHER];
        UNROLLED(j, TOGETHER) e[j] = load(IN(x)) - top;
        UNROLLED(line, STRIP / 16) ASK_PAST(below(x, at + 16 * line), x);
        exp_together(e, floor);
        UNROLLED(j, TOGETHER) store(IN(out), e[j]);
        UNROLLED(j, TOGETHER)
            accumulate(&sum, j * LANES, first_lanes(n - j * LANES, e[j], splat(0)), splat(1));
    }
    return horizontal_sum(sum);
}

static int softmax(const Job *job) {
    ROWS(r) {
        Row out = FLOAT_ROW(0, r);
        float top;
        float inverse = 1 / exponentials(out, ROW(1, r), job->real[0], &top);
        VECTORS(i, out.size) store(out, i, load(out, i) * inverse);
    }
    return 0;
}

static int cross_entropy_leaves(const Job *job) {
    long width = SIZE('C') / SIZE('L');
    ROWS(r) {
        for (long leaf = 0; leaf < SIZE('L'); leaf++) {
            long first = job->integer[0] + leaf * width;
            long target = index_at(&job->array[2], r) - first;
            long unpadded = min(width, max(job->integer[1] - first, 0));
            Row x = columns(FLOAT_ROW(1, r), leaf * width, unpadded);
            float *stats = (float *)(ROW(0, leaf).at + r * job->array[0].step[1]);
            stats[2] = 0 <= target && target < x.size ? ((float *)x.at)[target] : 0;
            stats[1] = exponentials(x, x, SOFTMAX_FLOOR, &stats[0]);
            if (x.size < width) memset(x.at + 4 * x.size, 0, 4 * (width - x.size));
        }
    }
    return 0;
}

static int cross_entropy_backward(const Job *job) {
    long width = SIZE('C') / SIZE('L');
    ROWS(r) {
        for (long leaf = 0; leaf < SIZE('L'); leaf++) {
            Row out = columns(ROW(0, r), leaf * width, width);
            Row e = columns(FLOAT_ROW(1, r), leaf * width, width);
            float factor = *(float *)(ROW(2, leaf).at + r * job->array[2].step[1]), hit = 0;
            long target = index_at(&job->array[3], r) - job->integer[0] - leaf * width;
            int here = 0 <= target && target < width;
            if (here) hit = ((float *)e.at)[target] * factor - FLOAT(4, r);
            VECTORS(i, width) {
                ASK_PAST(i, e, out);
                store(out, i, load(e, i) * factor);
            }
            if (here) store(columns(out, target, 1), 0, splat(hit));
        }
    }
    return 0;
}

INLINE Floats flushed(Floats x) { return if_less(absolute(x), splat(0x1p-100f), splat(0), x); }

static int adamw(const Job *job) {
    const float *n = job->real, scale = n[0], old1 = n[1], new1 = n[2], old2 = n[3], new2 = n[4];
    const float decay = n[5], step = n[6], correction = n[7], eps = n[8];
    ROWS(r) {
        Row weight = FLOAT_ROW(0, r), first = FLOAT_ROW(1, r), second = FLOAT_ROW(2, r);
        Row grad = FLOAT_ROW(3, r), copy = ROW(4, r);
        VECTORS(i, weight.size) {
            ASK_PAST(i, grad);
            Floats g = load(grad, i) * scale;
            Floats v = flushed(load(second, i) * old2 + g * g * new2);
            Floats m = (Floats)((Mask)flushed(load(first, i) * old1 + g * new1) & (v != 0));
            Floats w = load(weight, i) * decay - m * step / (square_root(v) * correction + eps);
            store(first, i, m);
            store(second, i, v);
            store(weight, i, w);
            if (copy.at) store(copy, i, w);
        }
    }
    return 0;
}

static int sgd(const Job *job) {
    const float *n = job->real, scale = n[0], lr = n[1], momentum = n[2], decay = n[3];
    ROWS(r) {
        Row weight = FLOAT_ROW(0, r), velocity = FLOAT_ROW(1, r), grad = FLOAT_ROW(2, r);
        Row copy = ROW(3, r);
        VECTORS(i, weight.size) {
            Floats w = load(weight, i);
            Floats g = load(grad, i) * scale + w * decay;
            Floats v = flushed(load(velocity, i) * momentum + g);
            w -= v * lr;
            store(velocity, i, v);
            store(weight, i, w);
            if (copy.at) store(copy, i, w);
        }
    }
    return 0;
}
