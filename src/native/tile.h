// What products are made of: packing an operand into panels, and the micro-kernel, which runs a
// register tile of FMA chains.
//
// Lanes run across outputs and each output's chain runs in ascending k, so no size here can
// change a bit.
#pragma once
#include "vector.h"

enum { TILE_COLUMNS = TILE_VECTORS * LANES, TILE = TILE_ROWS * TILE_COLUMNS };

// What a packed 32-bit word holds: a float32, one rounded to bfloat16, two bfloat16 for `dot`, or
// the integers of int8.h.
typedef enum { AS_IS, BF16, BF16_PAIRS, INT8 } Mode;

INLINE Mode mode_of(long bf16) { return !bf16 ? AS_IS : HAS_DOT ? BF16_PAIRS : BF16; }
INLINE int paired(Mode mode) { return HAS_DOT && mode == BF16_PAIRS; }
INLINE long words_for(long depth, Mode mode) { return (depth + paired(mode)) >> paired(mode); }

// One step of the chains: a word of A in every lane, times a vector of words of B.
INLINE Floats chain_step(const float *a, Floats b, Floats sum, Mode mode) {
    Floats word = (Floats)((Words){0} | *(const uint32_t *)a);
    return paired(mode) ? dot(word, b, sum) : fmadd(word, b, sum);
}

// An operand: `width` lines of `depth` values, and the bytes from one line and one k to the next.
typedef struct {
    char *at;
    long width, depth, line_step, k_step;
    int half;
    int asked; // whether it has been prefetched
} Operand;

INLINE Operand transposed(Operand x) {
    return (Operand){x.at, x.depth, x.width, x.k_step, x.line_step, x.half};
}

// The words of a line, from value k on.
INLINE Floats words_along(Row line, long k, Mode mode) {
    if (!paired(mode)) return mode == AS_IS || line.half ? load(line, k) : to_bf16(load(line, k));
    if (!line.half) return pair_along(load(line, k), load(line, k + LANES));
    long left = line.size - k;
    char *at = line.at + 2 * k;
    Words x = (Words)(left >= 2 * LANES ? *(UnalignedFloats *)at : load_masked(at, 2 * left));
    return (Floats)(x << 16 | x >> 16);
}

// Hides a pointer's value. Without it GCC keeps a pointer for each row of a block, on the stack.
#define OPAQUE(pointer) __asm__("" : "+r"(pointer))

// Takes value k of each of the first lines, and moves to the next k. `ahead` is the distance to
// values that are needed soon.
INLINE Floats take_across(Operand *x, long ahead) {
    OPAQUE(x->at);
    if (x->depth-- <= 0) return splat(0);
    long item = x->half ? 2 : 4;
    Row row = {x->at, x->width, x->half};
    x->at += x->k_step;
    prefetch(row.at + ahead);
    if (__builtin_expect(x->line_step == item, 1)) return load(row, 0);
    Floats gathered = {0};
    for (long i = 0; i < min(LANES, row.size); i++)
        memcpy((char *)&gathered + i * item, row.at + i * x->line_step, item);
    return load((Row){(char *)&gathered, LANES, x->half}, 0);
}

// Where an operand's words go. With a `panel` size they are packed: panels of that many lines,
// laid out [word][line] and `stride` floats apart. With none they are used at once, to continue
// `rows` rows of chains that are `stride` floats apart, with the words a[row][k].
typedef struct {
    float *to;
    long stride;
    int panel;
    const float *a;
    long rows, a_stride;
} Destination;

// How many words or lines are read together, and how many bytes ahead memory is asked for.
enum { ACROSS = 8, BAND = 16, AHEAD = 8192 };

// Continues the destination's chains, `rows` at a time so that they hide each other's latency.
INLINE void use_block(Destination dest, int rows, const Floats *block, int count, int words,
                      long line, long k, Mode mode) {
    for (long row = 0; row < dest.rows; row += rows) {
        float *to = dest.to + row * dest.stride + line;
        const float *a = dest.a + row * dest.a_stride + k;
        OPAQUE(a);
        Floats sums[4];
        UNROLLED(r, rows) sums[r] = *(Floats *)(to + r * dest.stride);
        UNROLLED(i, count) {
            if (i >= words) continue;
            UNROLLED(r, rows)
                sums[r] = chain_step(a + r * dest.a_stride + i, block[i], sums[r], mode);
        }
        UNROLLED(r, rows) *(Floats *)(to + r * dest.stride) = sums[r];
    }
}

// Stores one word of LANES lines. If a panel is half as wide, the halves go to two panels.
INLINE void put_word(float *to, long stride, int panel, Floats word) {
    if (2 * panel != LANES) {
        *(UnalignedFloats *)to = word;
        return;
    }
#if defined(AVX512) // GCC would copy them through the stack
    _mm256_storeu_ps(to, _mm512_castps512_ps256(word));
    _mm256_storeu_ps(to + stride, _mm512_extractf32x8_ps(word, 1));
#else
    UNROLLED(j, 2) memcpy(to + j * stride, (float *)&word + j * panel, 2 * LANES);
#endif
}

// Reads the first LANES lines of `x`, which are at (line, k) of the whole, into the destination.
INLINE void read_block(Destination dest, Operand x, int along, long line, long k, long ahead,
                       Mode mode) {
    Floats block[LANES + ACROSS];
    const int count = along ? LANES : ACROSS, words = words_for(x.depth, mode);
    UNROLLED(i, count) {
        if (along && i >= x.width) {
            block[i] = splat(0); // even a masked load or a prefetch is slow where there is no page
        } else if (along) {
            OPAQUE(x.at);
            block[i] = words_along((Row){x.at, x.depth, x.half}, 0, mode);
            prefetch(x.at + ahead);
            if (paired(mode) && !x.half) prefetch(x.at + ahead + 64);
            x.at += x.line_step;
        } else if (!paired(mode)) {
            block[i] = take_across(&x, ahead);
            if (mode != AS_IS) block[i] = to_bf16(block[i]);
        } else {
            Floats high = take_across(&x, ahead), low = take_across(&x, ahead);
            block[i] = x.half ? (Floats)((Words)high | (Words)low >> 16) : pair_across(high, low);
        }
    }
    if (along) transpose(block);
    k >>= paired(mode);
    if (!dest.panel) {
        if (dest.rows == 1) use_block(dest, 1, block, count, words, line, k, mode);
        else use_block(dest, 4, block, count, words, line, k, mode);
        return;
    }
    float *to = dest.to + line / dest.panel * dest.stride + line % dest.panel + k * dest.panel;
    OPAQUE(to);
    UNROLLED(i, count) put_word(to + i * dest.panel, dest.stride, dest.panel, block[i]);
}

static __attribute__((noinline)) void read_edge(Destination dest, Operand x, int along, long line,
                                                long k, long ahead, Mode mode) {
    if (along) read_block(dest, x, 1, line, k, ahead, mode);
    else read_block(dest, x, 0, line, k, ahead, mode);
}

// Goes through `x` in about the order that it is stored. Whole blocks get code with no edge tests.
INLINE void read_blocks(Destination dest, Operand x, int along, int half, Mode mode) {
    const long item = half ? 2 : 4, values = (along ? LANES : ACROSS) << paired(mode);
    const long group = dest.panel && dest.panel < LANES ? LANES / dest.panel * dest.panel : LANES;
    const long width = round_up(x.width, dest.panel ? dest.panel : 1);
    const long band = along ? round_up(BAND, group) : width;
    const long ahead = x.asked ? 0
                       : along ? band * x.line_step
                               : max(values, AHEAD / item / width) * x.k_step;
    for (long first = 0; first < width; first += band) {
        for (long k = 0; k < x.depth; k += values) {
            for (long line = first; line < min(first + band, width); line += group) {
                char *at = x.at + line * x.line_step + k * x.k_step;
                long depth = min(x.depth - k, values), line_step = along ? x.line_step : item;
                Operand edge = {at, x.width - line, depth, x.line_step, x.k_step, half};
                Operand whole = {at, LANES, values, line_step, x.k_step, half};
                int inside = edge.width >= LANES && depth == values && line_step == x.line_step;
                if (__builtin_expect(inside, 1))
                    read_block(dest, whole, along, line, k, ahead, mode);
                else read_edge(dest, edge, along, line, k, ahead, mode);
            }
        }
    }
}

// `along` means that k is the contiguous axis, so that blocks are transposed in registers.
INLINE void read_either_layout(Destination dest, Operand x, int half, Mode mode) {
    if (x.k_step == (half ? 2 : 4)) read_blocks(dest, x, 1, half, mode);
    else read_blocks(dest, x, 0, half, mode);
}

// Each layout and format gets its own copy of the loop. Lines past the last count as zeros.
INLINE void read_operand(Destination dest, Operand x, Mode mode) {
    if (x.half && paired(mode)) read_either_layout(dest, x, 1, BF16_PAIRS);
    else if (x.half) read_either_layout(dest, x, 1, AS_IS);
    else if (mode == AS_IS) read_either_layout(dest, x, 0, AS_IS);
    else read_either_layout(dest, x, 0, mode_of(1));
}

static void pack_b_panels(float *to, long stride, Operand x, Mode mode) {
    read_operand((Destination){to, stride, TILE_COLUMNS}, x, mode);
}

// Packs lines whose values are contiguous as they are, [line][word], `stride` floats apart.
INLINE void pack_lines(float *to, long stride, Operand x, Mode mode) {
    for (long i = 0; i < x.width; i++) {
        VECTORS(k, words_for(x.depth, mode)) {
            Row line = {x.at + i * x.line_step, x.depth, x.half};
            prefetch(columns(line, k << paired(mode), 0).at + BAND * x.line_step);
            *(Floats *)(to + i * stride + k) = words_along(line, k << paired(mode), mode);
        }
    }
}

// Packing writes whole blocks, so there is room to spare after the last word and the last line.
// Panels are an odd number of cache lines apart, so that they fall in different sets.
INLINE long stride_for(long words, int panel) { return round_up((words + 16) * panel, 32) + 16; }

// A row of a tile, and a tile's operands: word k of row i is a[i * row_step + k * k_step].
typedef struct {
    Floats at[TILE_VECTORS];
} Line;

// Memory that a later tile reads. A tile asks for `pace` more bytes of it for each of its words.
typedef struct {
    const char *at;
    long pace;
} Upcoming;

typedef struct {
    const float *a, *b;
    long rows, row_step, k_step;
    int streams; // how many of these there are
    Upcoming upcoming[2];
    int cold; // B comes from main memory, and nothing has asked for it
} Panels;

INLINE void ask_ahead(Panels *p, long words) {
    UNROLLED(i, p->streams) prefetch(p->upcoming[i].at += words * p->upcoming[i].pace);
}

// Every vector of a tile: row i, vector j.
#define CELLS(i, j, rows) UNROLLED(i, rows) UNROLLED(j, TILE_VECTORS)

// Adds the sums to the `merges` values under `top`, and leaves the result on the stack, whose
// levels are `level` lines apart.
INLINE void merge(Line *top, int level, Line *sums, int rows, int merges) {
    for (; merges > 0; merges--) {
        top -= level;
        CELLS(i, j, rows) sums[i].at[j] = top[i].at[j] + sums[i].at[j];
    }
    CELLS(i, j, rows) top[i].at[j] = sums[i].at[j];
}

// The same for `level` floats that are at `top` already. It can round them, and every sum.
static __attribute__((noinline)) void merge_levels(float *top, long level, long merges,
                                                   int rounds) {
    for (; merges > 0; merges--, top -= level)
        VECTORS(i, level) {
            Floats *left = (Floats *)(top - level + i), right = *(Floats *)(top + i);
            *left = rounds ? to_bf16(*left) + to_bf16(right) : *left + right;
        }
}

// Runs a tile's chains, from `start` or else from +0, and moves the panels past those words.
INLINE void micro_kernel(Line *sums, const Line *start, Panels *p, long words, Mode mode) {
    if (start) {
        CELLS(i, j, p->rows) sums[i].at[j] = start[i].at[j];
    } else {
        CELLS(i, j, p->rows) sums[i].at[j] = splat(0);
    }
#pragma GCC unroll 2
    for (; words > 0; words--) {
        const UnalignedFloats *b = (const UnalignedFloats *)p->b;
        CELLS(i, j, p->rows)
            sums[i].at[j] = chain_step(p->a + i * p->row_step, b[j], sums[i].at[j], mode);
        ask_ahead(p, 1);
        p->a += p->k_step;
        p->b += TILE_COLUMNS;
    }
}
