// A product's operands as panels: cutting the summed axis into chunks, and packing one chunk for
// one product, or all of an operand for many.
//
// A panel has its words in the order in which a tile uses them: leaf by leaf, and in a leaf pair
// by pair.
#pragma once
#include "int8.h"

enum { CHUNK_SLICES = 128, PACKED_LINES = 32 };

// A stretch of words for one tile. The chains start from +0 or resume from the stack at `top`.
// They end by being added to the `merges` values under `top`, and are left on the stack.
// In int8 a stretch is one block.
typedef struct {
    int words, resumes, top, merges;
} Stretch;

// How far along the summed axis the chunks have come.
typedef struct {
    long leaf, pair, k, words;
    int top, started;
} Cursor;

// A range of k in one pair of operands. B is the array after A.
typedef struct {
    const Array *a;
    long k, depth;
} Slice;

typedef struct {
    long first_word, words;
    int slices, stretches, rounds;
    int lowest, levels; // of the stack: the lowest that it changes, and how many it leaves
    Slice slice[CHUNK_SLICES];
    Stretch stretch[CHUNK_SLICES];
} Chunk;

INLINE Mode product_mode(long format) { return format == FORMAT_INT8 ? INT8 : mode_of(format); }

// The lines in a panel of A or, if `right`, of B.
INLINE int panel_lines(int right, Mode mode) {
    return right ? TILE_COLUMNS : mode == INT8 ? INT8_ROWS : TILE_ROWS;
}

INLINE long packed_words(long depth, Mode mode) {
    return mode == INT8 ? int8_words(depth) : words_for(depth, mode);
}

// How many of a slice's `left` values the next stretch can take, in up to `kc` words.
INLINE long next_depth(long left, long kc, Mode mode) {
    if (mode != INT8) return min(left, kc << paired(mode));
    return int8_words(min(left, INT8_BLOCK)) <= kc ? min(left, INT8_BLOCK) : 0;
}

// Whether every leaf, addend and sum is rounded to bfloat16. Each is, when it is next read.
INLINE int rounds_sums(const Job *job) { return job->real[0] != 0; }

// Fills `chunk` with up to `kc` words from `at`, and moves `at` past them.
static void next_chunk(const Job *job, Cursor *at, Chunk *chunk, long kc, Mode mode) {
    long leaves = job->ints - 1, pairs = job->arrays / 3 - 1;
    Stretch *open = NULL;
    chunk->slices = chunk->stretches = 0;
    chunk->first_word = at->words;
    chunk->rounds = rounds_sums(job);
    chunk->lowest = at->top;
    while (at->leaf < leaves && max(chunk->slices, chunk->stretches) < CHUNK_SLICES) {
        const Array *a = &job->array[FIRST_A + 3 * at->pair];
        long size = a->size[1] / leaves, depth = next_depth(size - at->k, kc, mode);
        if (depth == 0 && at->k < size) break;
        if (!open || (mode == INT8 && depth && open->words)) {
            open = &chunk->stretch[chunk->stretches++];
            *open = (Stretch){.resumes = at->started, .top = at->top};
        }
        Slice *next = &chunk->slice[chunk->slices];
        int joins = chunk->slices && next[-1].a == a &&
                    (mode == INT8 ? at->k > 0 : !(next[-1].depth & paired(mode)));
        if (joins) {
            next[-1].depth += depth;
        } else if (depth) {
            *next = (Slice){a, at->leaf * size + at->k, depth};
            chunk->slices++;
        }
        open->words += packed_words(depth, mode);
        kc -= packed_words(depth, mode);
        at->words += packed_words(depth, mode);
        at->k += depth;
        at->started = 1;
        if (at->k < size) continue;
        at->k = 0;
        if (++at->pair < pairs) continue;
        open->merges = job->integer[1 + at->leaf];
        *at = (Cursor){.leaf = at->leaf + 1, .words = at->words, .top = at->top + 1 - open->merges};
        chunk->lowest = min(chunk->lowest, at->top - 1);
        open = NULL;
    }
    chunk->levels = at->top + at->started;
    chunk->words = at->words - chunk->first_word;
}

// A slice of `count` rows of A or, if `right`, columns of B.
INLINE Operand operand(Slice s, int right, long from, long count) {
    const Array *x = s.a + right;
    long line_step = x->step[right], k_step = x->step[!right];
    char *at = x->at + from * line_step + s.k * k_step;
    return (Operand){at, count, s.depth, line_step, k_step, x->half};
}

static void pack_slice(float *to, long stride, Operand x, int right, Mode mode, float *room) {
    if (mode == INT8 && right) pack_int8(to, stride, x, 1, room);
    else if (mode == INT8) pack_int8(to, stride, x, 0, room);
    else if (right) pack_b_panels(to, stride, x, mode);
    else read_operand((Destination){to, stride, TILE_ROWS}, x, mode);
}

// Where one operand's panels are. Those that `pack` has made hold all of its lines and words.
// Otherwise this is scratch memory, for a block of one chunk.
typedef struct {
    float *at;
    long stride;
    int packed;
} Side;

// AVX2's tile for floats has six rows, which don't divide PACKED_LINES. There `pack` does nothing
// with a left operand, and each product packs it for itself.
INLINE int can_share(long panel) { return PACKED_LINES % panel == 0; }

// The panels in `x`, whose rows are PACKED_LINES lines each, from line `first` on. `at` is NULL
// unless `x` can hold `count` lines of `words`.
static Side packed_side(const Array *x, long panel, long first, long count, long words) {
    const long each = x->size[1] / PACKED_LINES;
    const int fits = first % panel == 0 && x->size[0] * PACKED_LINES >= first + count &&
                     each >= words + 16 && (x->size[0] == 1 || x->step[0] == 4 * x->size[1]);
    return (Side){fits ? (float *)x->at + first * each : NULL, each * panel, 1};
}

// Packs all of one operand, for products to share. Its arrays have a row for each line.
static int pack(const Job *job) {
    const long leaves = job->integer[PACK_LEAVES], lines = SIZE('N');
    const Mode mode = product_mode(job->integer[PACK_FORMAT]);
    const int right = job->integer[PACK_RIGHT] != 0, panel = panel_lines(right, mode);
    if (!can_share(panel)) return 0;
    const Array *const first = job->array + 1, *const end = job->array + job->arrays;
    long words = 0;
    for (const Array *x = first; x < end; x++)
        words += leaves * packed_words(x->size[1] / leaves, mode);
    const Side side = packed_side(job->array, panel, job->start['N' - 'A'], lines, words);
    float *to = side.at, *room = scratch(4 * INT8_ROOM);
    if (!to || !room) return -1;
    for (long leaf = 0; leaf < leaves; leaf++) {
        for (const Array *x = first; x < end; x++) {
            const long depth = x->size[1] / leaves;
            char *at = x->at + leaf * depth * x->step[1];
            const Operand slice = {at, lines, depth, x->step[0], x->step[1], x->half};
            pack_slice(to, side.stride, slice, right, mode, room);
            to += packed_words(depth, mode) * panel;
        }
    }
    return 0;
}

// The panels of a chunk, for `count` rows of A or, if `right`, columns of B.
static const float *panels_of(Side side, const Chunk *chunk, int right, long from, long count,
                              Mode mode, float *room) {
    const int panel = panel_lines(right, mode);
    if (side.packed) return side.at + from / panel * side.stride + chunk->first_word * panel;
    float *to = side.at;
    for (const Slice *s = chunk->slice; s < chunk->slice + chunk->slices; s++) {
        pack_slice(to, side.stride, operand(*s, right, from, count), right, mode, room);
        to += packed_words(s->depth, mode) * panel;
    }
    return side.at;
}
