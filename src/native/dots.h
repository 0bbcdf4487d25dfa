// A tile's exact dot products of one block of int8, on each instruction set.
//
// In a panel a block is two words of header, its scale and where its dot products start, and then
// its integers.
#pragma once
#include "tile.h"

enum { HEADER = 2 };

// Six rows hide the latency of AVX2's FMA. Integers don't need them, and panels that many products
// share have to be a power of two wide.
enum { INT8_ROWS = TILE_ROWS == 6 ? 4 : TILE_ROWS };

// add_dots(sum, a, b) adds to each lane the dot product of its PER_WORD integers in a and in b.
// With UNSIGNED_A those of a are stored 128 higher, and the sums start lower to make up for it.
#if defined(__AVX512VNNI__)
enum { PER_WORD = 4, UNSIGNED_A = 1 };
INLINE Mask add_dots(Mask sum, Words a, Words b) {
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b)); // GCC 12 spills the intrinsic
    return sum;
}
#elif defined(AVX512) || defined(ISA_avx2)
enum { PER_WORD = 2, UNSIGNED_A = 0 }; // of 16 bits, because VPMADDUBSW saturates
INLINE Mask add_dots(Mask sum, Words a, Words b) {
    Mask dots;
    __asm__("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+v"(sum), "=&v"(dots) : "v"(a), "v"(b));
    return sum;
}
#else
enum { PER_WORD = 4, UNSIGNED_A = 0 };
INLINE Mask add_dots(Mask sum, Words a, Words b) {
#if defined(__ARM_FEATURE_DOTPROD)
    return (Mask)vdotq_s32((int32x4_t)sum, (int8x16_t)a, (int8x16_t)b);
#elif defined(NEON)
    int16x8_t low = vmull_s8(vget_low_s8((int8x16_t)a), vget_low_s8((int8x16_t)b));
    int16x8_t high = vmull_high_s8((int8x16_t)a, (int8x16_t)b);
    return (Mask)vpadalq_s16((int32x4_t)sum, vpaddq_s16(low, high));
#else
    UNROLLED(i, 4) sum += ((Mask)(a << 8 * i) >> 24) * ((Mask)(b << 8 * i) >> 24);
    return sum;
#endif
}
#endif

// Puts the words of LANES lines of a block in the order that this instruction set reads.
INLINE void arrange_words(float *at, long words, int right) {}

// So many rows of a tile's sums stay in spare registers from one block to the next.
enum { INT8_HELD_ROWS = LANES == 16 ? 5 : 0 };

// One block of a tile: each sum becomes fma(its dot product, a's scale * b's scale, the last sum).
// The rows that aren't held are read from `last`. Moves the panels past the block.
INLINE void int8_kernel(Line *sums, const Line *last, Panels *p, int rows, int words) {
    const float *a_scales = p->a;
    const UnalignedFloats *b_scales = (const UnalignedFloats *)p->b;
    Mask dots[INT8_ROWS][TILE_VECTORS];
    CELLS(i, j, rows) dots[i][j] = UNSIGNED_A ? (Mask)b_scales[TILE_VECTORS + j] : (Mask){0};
    p->a += HEADER * INT8_ROWS;
    p->b += HEADER * TILE_COLUMNS;
    ask_ahead(p, HEADER);
    do {
        ask_ahead(p, 4);
        UNROLLED(k, 4) {
            const uint32_t *a = (const uint32_t *)p->a;
            const UnalignedFloats *b = (const UnalignedFloats *)p->b;
            if (p->cold) UNROLLED(i, TILE_COLUMNS / 16) prefetch(p->b + AHEAD / 4 + 16 * i);
            CELLS(i, j, rows)
                dots[i][j] = add_dots(dots[i][j], (Words){0} | a[i], (Words)b[j]);
            p->a += INT8_ROWS;
            p->b += TILE_COLUMNS;
        }
        OPAQUE(p->a); // or GCC multiplies to find where the loop left these
        OPAQUE(p->b);
        UNROLLED(i, p->streams) OPAQUE(p->upcoming[i].at);
    } while ((words -= 4) > HEADER);
    OPAQUE(last); // or GCC loads these before the loop, and spills
    OPAQUE(a_scales);
    OPAQUE(b_scales);
    CELLS(i, j, rows) {
        const Floats scale = splat(a_scales[i]) * b_scales[j];
        const Floats sum = (i < INT8_HELD_ROWS ? sums : last)[i].at[j];
        sums[i].at[j] = fmadd(converted(dots[i][j], Floats), scale, sum);
    }
}
