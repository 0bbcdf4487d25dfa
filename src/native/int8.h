// The operands of products in int8: rotating and quantizing a block while it is packed.
// docs/canonical-order/arithmetic.md defines it.
//
// Lanes run across lines, so the rotation is additions of whole vectors, and each lane has its own
// scale.
#pragma once
#include "dots.h"

enum { INT8_BLOCK = 128, GROUP_VALUES = 16 };
enum { FLIPPED = 0x7888 }; // the values of each group that change sign

// The words of a packed slice of `depth` values.
INLINE long int8_words(long depth) {
    return ceil_div(depth, INT8_BLOCK) * HEADER + round_up(depth, GROUP_VALUES) / PER_WORD;
}

// The larger magnitude, taken on the bits so that NaN is the largest of all.
INLINE Words wider(Words top, Words size) {
#if defined(AVX512)
    return (Words)_mm512_max_epu32((__m512i)top, (__m512i)size);
#elif defined(ISA_avx2)
    return (Words)_mm256_max_epu32((__m256i)top, (__m256i)size);
#else
    Words more = (Words)(size > top);
    return (size & more) | (top & ~more);
#endif
}

// The larger magnitude of a + b and a - b. If one is NaN the other isn't finite, and nor is this.
INLINE Words larger(Floats sum, Floats difference) {
#if defined(AVX512)
    return (Words)_mm512_range_ps(sum, difference, 11);
#else
    return wider((Words)absolute(sum), (Words)absolute(difference));
#endif
}

// The rows in memory of the block that is packed next. Each group asks for `pace` more of them.
typedef struct {
    const char *at;
    long step, bytes, pace;
} NextRows;

INLINE void ask_for_rows(NextRows *next) {
    for (long row = 0; row < next->pace; row++, next->at += next->step)
        for (long at = 0; at < next->bytes; at += 256)
            UNROLLED(i, 4) prefetch(next->at + at + 64 * i);
}

// The Hadamard transform of 16 values of each line, which are packed as for a product in bfloat16.
INLINE void rotate_group(Floats *x, const float *from, NextRows *next) {
    const int pairs = paired(mode_of(1));
    ask_for_rows(next);
    UNROLLED(i, GROUP_VALUES) {
        Words word = (Words) * (const UnalignedFloats *)(from + (i >> pairs) * TILE_COLUMNS);
        x[i] = (Floats)(!pairs ? word : i % 2 ? word << 16 : word & 0xFFFF0000);
        if (FLIPPED >> i & 1) x[i] = -x[i];
    }
    UNROLLED(stage, 4) UNROLLED(i, GROUP_VALUES) {
        const int other = i | 1 << stage;
        const Floats first = x[i], second = x[other];
        if (other == i) continue;
        x[i] = first + second;
        x[other] = first - second;
    }
}

// Rotates `size` values of each line into `to`, and returns their largest magnitudes.
INLINE Floats rotate_block(Floats *to, const float *from, long size, NextRows *next) {
    const long step = words_for(GROUP_VALUES, mode_of(1)) * TILE_COLUMNS;
    Words top[2] = {0};
    for (Floats x[GROUP_VALUES], *end = to + size; to < end; to += GROUP_VALUES, from += step) {
        rotate_group(x, from, next);
        UNROLLED(i, GROUP_VALUES) to[i] = x[i];
        if (size % (2 * GROUP_VALUES)) {
            UNROLLED(i, 8) top[i % 2] = wider(top[i % 2], larger(x[i], x[i + 8]));
            continue;
        }
        __asm__("" ::: "memory"); // or GCC holds both groups, and spills
        rotate_group(x, from += step, next);
        UNROLLED(i, GROUP_VALUES) {
            const Floats sum = to[i] + x[i], difference = to[i] - x[i];
            top[i % 2] = wider(top[i % 2], larger(sum, difference));
            to[i] = sum;
            to[i + GROUP_VALUES] = difference;
        }
        to += GROUP_VALUES;
    }
    return (Floats)wider(top[0], top[1]);
}

// Quantizes a block of LANES lines into the panels of A or, if `right`, of B, at `to`.
INLINE void quantize(float *to, long stride, const float *from, long size, int right,
                     NextRows *next) {
    const int panel = right ? TILE_COLUMNS : INT8_ROWS, bits = 32 / PER_WORD;
    Floats rotated[INT8_BLOCK];
    const Floats top = rotate_block(rotated, from, size, next);
    const float unit = size % (2 * GROUP_VALUES) ? 0.0019685039f : 0.0013919425f;
    const Floats inverse = 127.0f / maximum(top, splat(0x1p-64f));
    // Adding this rounds, and leaves the integer in the low bits, raised by half of their range.
    const Floats rounder = splat(0x1.8p23f + (1 << (bits - 1)));
    const uint32_t raised = UNSIGNED_A && !right ? 0 : PER_WORD == 4 ? 0x80808080 : 0x80008000;
    const uint32_t exponents = 0x4B400000 ^ 0x4B400000u << bits;
    Mask total = {0};
    put_word(to, stride, panel, top * unit + (top - top));
    for (long k = 0; k < size / PER_WORD; k++) {
        Words word = (Words){0} | (exponents ^ raised);
        UNROLLED(i, PER_WORD)
            word ^= (Words)fmadd(rotated[k * PER_WORD + i], inverse, rounder) << i * bits;
        if (UNSIGNED_A && right) total += add_dots((Mask){0}, (Words){0} | 0x80808080, word);
        put_word(to + (HEADER + k) * panel, stride, panel, (Floats)word);
    }
    if (right) put_word(to + panel, stride, panel, (Floats)-total);
}

// The most lines that are read together, and the floats that they need.
enum { INT8_LINES = 8 * TILE_COLUMNS, INT8_ROOM = INT8_LINES * (INT8_BLOCK + 17) };

// One block of up to `lines` lines. Past the last block of those comes the first of the next lines.
INLINE Operand block_of(Operand x, long line, long k, long lines) {
    if (k >= x.depth) line += lines, k = 0;
    x.at += line * x.line_step + k * x.k_step;
    x.width = min(lines, x.width - line);
    x.depth = min(INT8_BLOCK, x.depth - k);
    return x;
}

// Packs a slice of A or, if `right`, of B. Each block goes through `room` in bfloat16.
INLINE void pack_int8(float *to, long stride, Operand x, int right, float *room) {
    const int panel = right ? TILE_COLUMNS : INT8_ROWS;
    const long item = x.half ? 2 : 4;
    const int along = x.k_step == item;
    const long strip = along ? TILE_COLUMNS : INT8_LINES;
    const long room_stride = stride_for(words_for(INT8_BLOCK, mode_of(1)), TILE_COLUMNS);
    for (long first = 0; first < x.width; first += strip) {
        for (long k = 0; k < x.depth; k += INT8_BLOCK) {
            Operand part = block_of(x, first, k, strip);
            Operand then = block_of(x, first, k + INT8_BLOCK, strip);
            const long size = round_up(part.depth, GROUP_VALUES);
            const long read = words_for(part.depth, mode_of(1));
            const long padding = words_for(size, mode_of(1)) - read;
            const long groups = ceil_div(part.width, LANES) * size / GROUP_VALUES;
            if (!along) then = transposed(then);
            NextRows next = {then.at, then.line_step, then.depth * item, 0};
            if (then.depth > 0) next.pace = ceil_div(then.width, groups);
            part.asked = first || k;
            pack_b_panels(room, room_stride, part, mode_of(1));
            for (long i = 0; i < round_up(part.width, panel); i += LANES) {
                float *from = room + i / TILE_COLUMNS * room_stride + i % TILE_COLUMNS;
                for (long word = read; word < read + padding; word++)
                    *(UnalignedFloats *)(from + word * TILE_COLUMNS) = splat(0);
                const long line = first + i;
                float *block = to + line / panel * stride + line % panel + int8_words(k) * panel;
                quantize(block, stride, from, size, right, &next);
                arrange_words(block + HEADER * panel, size / PER_WORD, right);
            }
        }
    }
}
