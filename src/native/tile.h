// What products are made of: packing an operand into panels, and a tile of FMA chains.
//
// Lanes run across outputs and each output's chain runs in ascending k, so no size here can
// change a bit.
#pragma once
#include "vector.h"

enum { TILE_COLUMNS = TILE_VECTORS * LANES, TILE = TILE_ROWS * TILE_COLUMNS };

// Packing reads ACROSS words of a line at a time, and asks for memory this far ahead.
enum { ACROSS = 8, AHEAD_LINES = 16, AHEAD_BYTES = 8192 };

// What a packed 32-bit word holds: a float32, one rounded to bfloat16, or two bfloat16 for `dot`.
typedef enum { EXACT, ROUNDED, PAIRED } Mode;

INLINE Mode mode_of(long bf16) { return !bf16 ? EXACT : HAS_DOT ? PAIRED : ROUNDED; }
INLINE int paired(Mode mode) { return HAS_DOT && mode == PAIRED; }
INLINE long words_for(long depth, Mode mode) { return paired(mode) ? (depth + 1) / 2 : depth; }

// An operand: `width` lines of `depth` values, and the bytes from one line and one k to the next.
typedef struct { char *at; long width, depth, line_step, k_step; int half; } Operand;

INLINE Floats as_word(Floats x, int half, Mode mode) { return mode == EXACT || half ? x : to_bf16(x); }

// The words that start at value k of a line.
INLINE Floats words_along(Row line, long k, Mode mode) {
    if (!paired(mode)) return as_word(load(line, k), line.half, mode);
    if (!line.half) return pair_along(load(line, k), load(line, k + LANES));
    long left = line.size - k;
    char *at = line.at + 2 * k;
    Words x = (Words)(left >= 2 * LANES ? *(LooseFloats *)at : load_short(at, 2 * left));
    return (Floats)(x << 16 | x >> 16);
}

// Value k of each of the first lines.
INLINE Floats values_across(Operand x, long k, long ahead) {
    long item = x.half ? 2 : 4;
    Row row = {x.at + k * x.k_step, k < x.depth ? x.width : 0, x.half};
    __builtin_prefetch(row.at + ahead, 0, 2);
    if (__builtin_expect(x.line_step == item, 1)) return load(row, 0);
    Floats gathered = {0};
    for (long i = 0; i < least(LANES, row.size); i++)
        memcpy((char *)&gathered + i * item, row.at + i * x.line_step, item);
    return load((Row){(char *)&gathered, LANES, x.half}, 0);
}

// Puts a vector of lines into word k of the panels that start at `to`.
INLINE void put_words(float *to, long stride, int panel, long k, Floats words) {
    if (panel >= LANES) *(Floats *)(to + k * panel) = words;
    else UNROLLED(i, LANES / panel)
        memcpy(to + i * stride + k * panel, (float *)&words + i * panel, 4 * panel);
}

// Up to LANES words of up to `group` lines whose values are contiguous. `ahead` is the distance to
// values that will be packed soon.
INLINE void pack_along(float *to, long stride, int panel, Operand x, long ahead, Mode mode) {
    Floats block[LANES];
    UNROLLED(i, LANES) {
        char *at = x.at + i * x.line_step;
        block[i] = words_along((Row){at, i < x.width ? x.depth : 0, x.half}, 0, mode);
        __builtin_prefetch(at + ahead, 0, 2);
        if (paired(mode) && !x.half) __builtin_prefetch(at + ahead + 64, 0, 2);
    }
    transpose(block);
    UNROLLED(k, LANES) put_words(to, stride, panel, k, block[k]);
}

// The same for any other layout.
INLINE void pack_across(float *to, long stride, int panel, Operand x, long ahead, Mode mode) {
    _Pragma("GCC unroll 4") for (long k = 0; k < x.depth; k += 1 + paired(mode)) {
        Floats first = values_across(x, k, ahead), both = as_word(first, x.half, mode);
        if (paired(mode)) {
            Floats second = values_across(x, k + 1, ahead);
            both = x.half ? (Floats)((Words)first | (Words)second >> 16) : pair_across(first, second);
        }
        put_words(to, stride, panel, k >> paired(mode), both);
    }
}

// Both cut `x` into small blocks. Whole blocks get their own code, with no test for an edge.
INLINE void pack_as(float *to, long stride, int panel, Operand x, int half, Mode mode) {
    const long item = half ? 2 : 4, group = panel < LANES ? LANES / panel * panel : LANES;
    const long width = round_up(x.width, panel);
#define BLOCK_AT(function, values, whole, whole_line_step, ahead)                                  \
    float *at = to + line / panel * stride + line % panel + (k >> paired(mode)) * panel;           \
    char *from = x.at + line * x.line_step + k * x.k_step;                                         \
    Operand rest = {from, x.width - line, least(x.depth - k, values), x.line_step, x.k_step, half};\
    if (__builtin_expect(rest.width >= LANES && rest.depth == values && (whole), 1))               \
        function(at, stride, panel, (Operand){from, LANES, values, whole_line_step, x.k_step, half}, ahead, mode); \
    else function(at, stride, panel, rest, ahead, mode)
    if (x.k_step == item) {
        const long values = LANES << paired(mode);
        for (long line = 0; line < width; line += group) for (long k = 0; k < x.depth; k += values) {
            BLOCK_AT(pack_along, values, 1, x.line_step, AHEAD_LINES * x.line_step);
        }
    } else {
        const long values = ACROSS << paired(mode), ahead = most(values, AHEAD_BYTES / (width * item)) * x.k_step;
        for (long k = 0; k < x.depth; k += values) for (long line = 0; line < width; line += group) {
            BLOCK_AT(pack_across, values, x.line_step == item, item, ahead);
        }
    }
}

// Packs `x` into panels of `panel` lines, laid out [word][line] and `stride` floats apart.
// Lines past the last are zero.
INLINE void pack(float *to, long stride, int panel, Operand x, Mode mode) {
    if (x.half && paired(mode)) pack_as(to, stride, panel, x, 1, PAIRED);
    else if (x.half) pack_as(to, stride, panel, x, 1, EXACT);
    else if (mode == EXACT) pack_as(to, stride, panel, x, 0, EXACT);
    else pack_as(to, stride, panel, x, 0, mode_of(1));
}

static void pack_left(float *to, long stride, Operand x, Mode mode) { pack(to, stride, TILE_ROWS, x, mode); }
static void pack_right(float *to, long stride, Operand x, Mode mode) { pack(to, stride, TILE_COLUMNS, x, mode); }

// Packing writes whole vectors, so there is room to spare after the last word and the last line.
INLINE long stride_for(long words, int panel) { return round_up((words + LANES) * panel, 32) + 16; }
INLINE long room_for(long lines, int panel, long stride) { return pieces(lines + LANES, panel) * stride; }

typedef struct { Floats at[TILE_ROWS][TILE_VECTORS]; } Tile;

#define CELLS(i, j, rows) UNROLLED(i, rows) UNROLLED(j, TILE_VECTORS)

// Continues the chains of the first `rows` rows through `words` words. Row i's word k is
// a[i * row_step + k * k_step], and b is a right panel.
INLINE void chains(Tile *sums, int rows, const float *a, int row_step, int k_step, const float *b,
                   long words, int pairs) {
    _Pragma("GCC unroll 2") for (; words > 0; words--, a += k_step, b += TILE_COLUMNS) {
        CELLS(i, j, rows) {
            Floats x = (Floats)((Words){0} | ((const uint32_t *)a)[i * row_step]);
            Floats y = ((const Floats *)b)[j];
            sums->at[i][j] = HAS_DOT && pairs ? dot(x, y, sums->at[i][j]) : fused(x, y, sums->at[i][j]);
        }
    }
}

// A stretch of words for one tile. The chains start from +0 or resume from the stack at `top`.
// They end by being added to the `merges` values under `top`, and are left on the stack.
typedef struct { int words, resumes, top, merges; } Stretch;

INLINE void run_stretch(Tile *stack, Stretch s, int rows, const float *a, int row_step, int k_step,
                        const float *b, int pairs) {
    Tile sums, *top = stack + s.top;
    if (s.resumes) CELLS(i, j, rows) sums.at[i][j] = top->at[i][j];
    else CELLS(i, j, rows) sums.at[i][j] = all(0);
    chains(&sums, rows, a, row_step, k_step, b, s.words, pairs);
    for (; s.merges > 0; s.merges--) {
        top--;
        CELLS(i, j, rows) sums.at[i][j] = top->at[i][j] + sums.at[i][j];
    }
    CELLS(i, j, rows) top->at[i][j] = sums.at[i][j];
}
