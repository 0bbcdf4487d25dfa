// Intel's tile instructions. A tile register holds 16 rows of 16 words, and TDPBUSD adds the
// product of an unsigned one and a signed one to a third.
//
// Registers 0 and 1 hold the dot products of 16 rows by 32 columns, 2 holds A, and 3 and 4 hold B.
// These are not the compiler's intrinsics, because GCC 12's don't say which memory they read.
#pragma once
#if defined(ISA_amx)
#include "tile.h"

enum { AMX_WORDS = 16, AMX_TILES = 5 };

#define TILE_LOAD(tile, at, stride)                                                                \
    __asm__ volatile("tileloadd (%0,%1), %%tmm" #tile : : "r"(at), "r"((long)(stride)) : "memory")
#define TILE_STORE(tile, at, stride)                                                               \
    __asm__ volatile("tilestored %%tmm" #tile ", (%0,%1)" : : "r"(at), "r"((long)(stride)) : "memory")
#define TILE_MULTIPLY(sums, a, b) __asm__ volatile("tdpbusd %%tmm" #b ", %%tmm" #a ", %%tmm" #sums :)

// For each product: it is a thread's own state, and other libraries set it too.
INLINE void configure_tiles(void) {
    struct {
        uint8_t palette, unused[15];
        uint16_t bytes[16];
        uint8_t rows[16];
    } shapes = {.palette = 1};
    UNROLLED(i, AMX_TILES) {
        shapes.bytes[i] = 4 * AMX_WORDS;
        shapes.rows[i] = AMX_WORDS;
    }
    __asm__ volatile("ldtilecfg %0" : : "m"(shapes));
}

// So that Linux needn't save the registers when it switches threads.
INLINE void release_tiles(void) { __asm__ volatile("tilerelease"); }

// Panels are [word][line], which is how the instruction takes B. It takes A as [line][word].
INLINE void transpose_tiles(float *at, long tiles) {
    for (UnalignedFloats *tile = (UnalignedFloats *)at; tiles > 0; tiles--, tile += AMX_WORDS) {
        Floats words[AMX_WORDS];
        UNROLLED(i, AMX_WORDS) words[i] = tile[i];
        transpose(words);
        UNROLLED(i, AMX_WORDS) tile[i] = words[i];
    }
}

// Sets each row of `dots` to `starts` plus its dot products of so many tiles' words, and moves the
// panels past them.
INLINE void multiply_tiles(Mask (*dots)[TILE_VECTORS], const UnalignedFloats *starts, Panels *p,
                           long tiles) {
    TILE_LOAD(0, starts, 0);
    TILE_LOAD(1, starts + 1, 0);
    for (; tiles > 0; tiles--) {
        UNROLLED(i, AMX_WORDS / 4) ask_ahead(p, 4);
        for (long i = 0; p->cold && i < AMX_WORDS * TILE_COLUMNS; i += 16)
            prefetch(p->b + AHEAD / 4 + i);
        TILE_LOAD(2, p->a, 4 * AMX_WORDS);
        TILE_LOAD(3, p->b, 4 * TILE_COLUMNS);
        TILE_LOAD(4, p->b + LANES, 4 * TILE_COLUMNS);
        TILE_MULTIPLY(0, 2, 3);
        TILE_MULTIPLY(1, 2, 4);
        p->a += AMX_WORDS * TILE_ROWS;
        p->b += AMX_WORDS * TILE_COLUMNS;
    }
    TILE_STORE(0, &dots[0][0], sizeof *dots);
    TILE_STORE(1, &dots[0][1], sizeof *dots);
}
#endif
