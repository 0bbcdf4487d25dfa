// What products are made of: packing an operand into panels, and a tile of FMA chains.
//
// Lanes run across outputs and each output's chain runs in ascending k, so no size here can
// change a bit.
#pragma once
#include "vector.h"

enum { TILE_COLUMNS = TILE_VECTORS * LANES, TILE = TILE_ROWS * TILE_COLUMNS };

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

// Value k of the lines from `line` on.
INLINE Floats values_across(Operand x, long line, long k) {
    long item = x.half ? 2 : 4;
    Row row = {x.at + k * x.k_step, k < x.depth ? x.width : 0, x.half};
    if (__builtin_expect(x.line_step == item, 1)) return load(row, line);
    Floats gathered = {0};
    for (long i = 0; i < least(LANES, row.size - line); i++)
        memcpy((char *)&gathered + i * item, row.at + (line + i) * x.line_step, item);
    return load((Row){(char *)&gathered, LANES, x.half}, 0);
}

// Puts a vector of lines into word k of the panels that start at `to`.
INLINE void put_words(float *to, long stride, int panel, long k, Floats words) {
    if (panel >= LANES) *(Floats *)(to + k * panel) = words;
    else UNROLLED(i, LANES / panel)
        memcpy(to + i * stride + k * panel, (float *)&words + i * panel, 4 * panel);
}

INLINE void pack_as(float *to, long stride, int panel, Operand x, int half, Mode mode) {
    const long per = 1 + paired(mode), group = panel < LANES ? LANES / panel * panel : LANES;
    const long width = round_up(x.width, panel), words = words_for(x.depth, mode);
    x.half = half;
    if (x.k_step == (half ? 2 : 4)) {
        for (long line = 0; line < width; line += group) VECTORS(k, words) {
            Floats block[LANES];
            UNROLLED(i, LANES) {
                long depth = i < group && line + i < x.width ? x.depth : 0;
                block[i] = words_along((Row){x.at + (line + i) * x.line_step, depth, half}, k * per, mode);
            }
            transpose(block);
            float *at = to + line / panel * stride + line % panel;
            UNROLLED(i, LANES) put_words(at, stride, panel, k + i, block[i]);
        }
        return;
    }
    for (long k = 0; k < words; k++) for (long line = 0; line < width; line += group) {
        Floats first = values_across(x, line, k * per), both = as_word(first, half, mode);
        if (paired(mode)) {
            Floats second = values_across(x, line, k * per + 1);
            both = half ? (Floats)((Words)first | (Words)second >> 16) : pair_across(first, second);
        }
        put_words(to + line / panel * stride + line % panel, stride, panel, k, both);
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
