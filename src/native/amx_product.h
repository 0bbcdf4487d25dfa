// How a product's tiles run on AMX. A tile's last block is scaled while the next tile's first is
// multiplied, so each tile finds its first dot products ready.
#pragma once
#if defined(ISA_amx)
#include "panels.h"

enum { MOST_WANTED = 512, WHOLE_BLOCK = HEADER + INT8_BLOCK / PER_WORD };

typedef struct {
    Quarters dots;
    // What the running tile asks for: shares of two panels, and so many other cache lines.
    Upcoming panels[2];
    long count;
    const char *wanted[MOST_WANTED + 8];
} Pipeline;

// Lists `count` cache lines that are `step` bytes apart, or as many as there is room for.
INLINE void want_lines(Pipeline *p, const void *at, long step, long count) {
    typedef long Addresses __attribute__((vector_size(64), aligned(8)));
    Addresses lines = (long)at + step * (Addresses){0, 1, 2, 3, 4, 5, 6, 7};
    count = max(0, min(count, MOST_WANTED - p->count));
    for (long i = 0; i < count; i += 8, lines += 8 * step)
        *(Addresses *)(p->wanted + p->count + i) = lines;
    p->count += count;
}

// One of so many equal `shares` of a panel, for a tile to ask for in its eighths.
INLINE Upcoming share_of(const float *panel, const Chunk *chunk, long share, long shares) {
    const long each = ceil_div(chunk->words * sizeof(Line), shares);
    return (Upcoming){(char *)panel + share * each, ceil_div(each, 8 * chunk->stretches)};
}

// The words of a chunk's first block from stretch `s` on, or 0 if it has no more.
INLINE int next_words(const Chunk *chunk, const Stretch *s) {
    for (; s < chunk->stretch + chunk->stretches; s++)
        if (s->words) return s->words;
    return 0;
}

// The same block, with sizes that the compiler knows.
INLINE PackedBlock all_rows(PackedBlock x, int words) {
    return (PackedBlock){x.a, x.b, words, INT8_ROWS};
}

// Follows a chunk for the tile that begins with block `x`, and goes on to multiply `then`.
static __attribute__((noinline)) void amx_tile(Pipeline *p, Line *stack, const Chunk *chunk,
                                               PackedBlock x, PackedBlock then, int cold) {
    static const Line zeros[EIGHTH_ROWS];
    Requests soon = {{p->panels[0], p->panels[1]}, p->wanted, p->wanted + p->count};
    UNROLLED(i, 8) p->wanted[p->count + i] = (char *)stack;
    for (long i = 8 * chunk->stretches; i < p->count; i++) prefetch(p->wanted[i]);
    for (const Stretch *s = chunk->stretch, *end = s + chunk->stretches; s < end; s++) {
        Line *top = stack + s->top * INT8_ROWS;
        const Line *starts = s->resumes ? NULL : zeros;
        const int merges = chunk->rounds || !s->words ? 0 : s->merges; // those that need no pass
        const long size = x.words * INT8_ROWS;
        PackedBlock next = {x.a + size, x.b + size, next_words(chunk, s + 1), x.rows};
        if (!next.words) next = then;
        if (!s->words) { // only empty slices were left of the leaf
            if (starts) memset(top, 0, INT8_ROWS * sizeof(Line));
            next = x;
        } else if (cold || x.rows < INT8_ROWS || next.rows < INT8_ROWS) {
            scale_block(&p->dots, x, next, top, starts, merges, &soon, cold);
        } else if (starts || merges || x.words < WHOLE_BLOCK || next.words < WHOLE_BLOCK) {
            scale_block(&p->dots, all_rows(x, x.words), all_rows(next, next.words), top, starts,
                        merges, &soon, 0);
        } else {
            scale_block(&p->dots, all_rows(x, WHOLE_BLOCK), all_rows(next, WHOLE_BLOCK), top, NULL,
                        0, &soon, 0);
        }
        if (s->merges > merges)
            merge_levels((float *)top, INT8_ROWS * TILE_COLUMNS, s->merges, chunk->rounds);
        x = next;
    }
}
#endif
