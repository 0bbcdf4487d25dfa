// What attention's two passes in integers share. A band is 128 tokens, which are one block of a
// product that sums over tokens.
#pragma once
#include "attention_block.h"
#include "int8.h"

enum {
    BAND_TOKENS = INT8_BLOCK,
    BAND_WORDS = HEADER + BAND_TOKENS / PER_WORD,
    BAND_STRIDE = BAND_WORDS * INT8_ROWS, // between the panels of a band's features
    SKIPPED = 32, // tokens that nothing sees are left out in multiples of this
};
#define UNROTATED_UNIT 0.007874016f // 1 / 127

// Quantizes each lane's `size` values, as lines of a left or a `right` operand.
INLINE void quantize_lanes(void *to, long line, const Floats *x, Words top, long size, int right) {
    quantize(to, BAND_STRIDE, line, x, (Floats)top, size, UNROTATED_UNIT, right);
}

// Adds one block of a product to `rows` lines of sums. With a `start`, each of them begins as that.
// Meanwhile it asks for as many lines that are needed `soon`.
static __attribute__((noinline)) void add_block(Line *sums, const Line *start, const float *a,
                                                long a_stride, const float *b, long rows,
                                                int words, const Line *soon) {
#if defined(ISA_amx)
    Quarters dots;
    Line starts[EIGHTH_ROWS];
    if (start) CELLS(i, j, EIGHTH_ROWS) starts[i].at[j] = start->at[j];
    PackedBlock x = {a, b, words, min(rows, INT8_ROWS)};
    multiply_block(&dots, x);
    for (long row = 0; row < rows; row += INT8_ROWS) {
        const PackedBlock next = {x.a + a_stride, b, words, min(rows - row - INT8_ROWS, INT8_ROWS)};
        if (soon) ask_for(soon + row, INT8_ROWS * sizeof(Line));
        scale_block(&dots, x, next, sums + row, start ? starts : NULL, 0, NULL, 0);
        x = next;
    }
#else
    Line starts[INT8_ROWS], tile[INT8_ROWS];
    if (start) CELLS(i, j, INT8_ROWS) starts[i].at[j] = start->at[j];
    for (Line *end = sums + rows; sums < end; sums += INT8_ROWS, a += a_stride) {
        const Line *last = start ? starts : sums;
        if (soon) ask_for(soon + rows - (end - sums), sizeof tile);
        Panels p = {a, b};
        CELLS(i, j, INT8_HELD_ROWS) tile[i].at[j] = last[i].at[j];
        int8_kernel(tile, last, &p, INT8_ROWS, words);
        CELLS(i, j, INT8_ROWS) sums[i].at[j] = tile[i].at[j];
    }
#endif
}

// 2^x to within 0.2%, for x up to 0. It is 0 under -32.
INLINE Floats rough_exp2(Floats x) {
    const Floats shifted = x + 12583039.0f, r = x - (shifted - 12583039.0f);
    const Floats near = fmadd(fmadd(r, splat(0.24f), splat(0.703f)), r, splat(1));
    return if_less(x, splat(-32), splat(0), near * (Floats)((Words)shifted << 23));
}

// The products of `rows` keys in `a`, which have so many `words` each, with a block of queries.
INLINE void sum_over_features(Line *sums, const Line *start, const float *a, long words,
                              const float *b, long rows, long features, const Line *soon) {
    for (long k = 0; k < features; k += INT8_BLOCK) {
        const long own = int8_words(min(features - k, INT8_BLOCK));
        add_block(sums, k ? NULL : start, a, INT8_ROWS * words, b, rows, own, soon);
        a += own * INT8_ROWS;
        b += own * BLOCK;
    }
}

// All that a block sees of the band from key `first` on is between these two of its keys.
INLINE long start_of_sight(const Head *head, long first) {
    return max(head->from - first, 0) / SKIPPED * SKIPPED;
}

INLINE long end_of_sight(const Head *head, long first) {
    if (head->from >= first + BAND_TOKENS || head->to <= first) return 0;
    return round_up(min(head->to - first, BAND_TOKENS), SKIPPED);
}

// Writes sums * scale + 0 for a block of tokens, whose sums have a line for each feature.
// Returns whether they are finite.
static int put_transposed(Operand to, const Line *sums, float scale) {
    Floats zeros = {0}; // or NaN
    VECTORS(token, to.width) VECTORS(feature, to.depth) {
        Floats x[LANES];
        UNROLLED(i, LANES) x[i] = sums[feature + i].at[token / LANES] * scale + 0.0f;
        transpose(x);
        UNROLLED(i, LANES) {
            if (token + i >= to.width) continue;
            const Row row = {to.at + (token + i) * to.line_step, to.depth, to.half};
            prefetch(columns(row, feature, 0).at + LANES * to.line_step);
            store(row, feature, x[i]);
            zeros += first_lanes(to.depth - feature, x[i] - x[i], splat(0));
        }
    }
    return all_finite(zeros);
}
