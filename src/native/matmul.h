// The matrix product. Python gives the leaves' merge schedule, which each tile follows on its own
// small stack, so the tree costs a few adds for each leaf.
//
// The summed axis is cut into chunks. For each, a block of A is packed, and then each block of B,
// sized to stay in the second-level cache while the rows of A pass by.
#pragma once
#include "tile.h"

enum {
    CHUNK_WORDS = 1024,
    THIN_WORDS = 32,
    LEFT_WORDS = 524288,
    RIGHT_WORDS = 98304,
    CHUNK_SLICES = 128,
    STACK_COLUMNS = 1024, // with several chunks, every tile of a block keeps its stack between them
};

typedef struct { long leaf, pair, k; int top, started; } Cursor;
typedef struct { const Array *a; long k, depth; } Slice;
typedef struct {
    int slices, stretches;
    Slice slice[CHUNK_SLICES];
    Stretch stretch[CHUNK_SLICES];
} Chunk;

// Fills `chunk` with up to `room` words from `at`, and moves `at` past them.
static void next_chunk(const Job *job, Cursor *at, Chunk *chunk, long room, Mode mode) {
    long leaves = job->ints - 1, pairs = job->arrays / 3;
    Stretch *open = NULL;
    chunk->slices = chunk->stretches = 0;
    while (at->leaf < leaves && most(chunk->slices, chunk->stretches) < CHUNK_SLICES) {
        const Array *a = &job->array[1 + 3 * at->pair];
        long size = a->size[1] / leaves, depth = least(size - at->k, room << paired(mode));
        if (depth == 0 && at->k < size) break;
        if (!open) {
            open = &chunk->stretch[chunk->stretches++];
            *open = (Stretch){.resumes = at->started, .top = at->top};
        }
        Slice *next = &chunk->slice[chunk->slices];
        if (chunk->slices && next[-1].a == a && !(next[-1].depth & paired(mode))) next[-1].depth += depth;
        else if (depth) *next = (Slice){a, at->leaf * size + at->k, depth}, chunk->slices++;
        open->words += words_for(depth, mode), room -= words_for(depth, mode);
        at->k += depth, at->started = 1;
        if (at->k < size) break;
        at->k = 0;
        if (++at->pair < pairs) continue;
        open->merges = job->integer[1 + at->leaf];
        *at = (Cursor){.leaf = at->leaf + 1, .top = at->top + 1 - open->merges};
        open = NULL;
    }
}

// Packs `count` rows of A or, if `right`, columns of B.
static void pack_chunk(float *to, long stride, const Chunk *chunk, int right, long from, long count,
                       Mode mode) {
    for (const Slice *s = chunk->slice; s < chunk->slice + chunk->slices; s++) {
        const Array *x = s->a + right;
        long line_step = x->step[right], k_step = x->step[!right];
        Operand part = {x->at + from * line_step + s->k * k_step, count, s->depth, line_step, k_step, x->half};
        (right ? pack_right : pack_left)(to, stride, part, mode);
        to += words_for(s->depth, mode) * (right ? TILE_COLUMNS : TILE_ROWS);
    }
}

INLINE void run_chunk_as(Tile *stack, const Chunk *chunk, int rows, const float *a, const float *b,
                         int pairs) {
    for (const Stretch *s = chunk->stretch; s < chunk->stretch + chunk->stretches; s++) {
        run_stretch(stack, *s, rows, a, 1, TILE_ROWS, b, pairs);
        a += s->words * TILE_ROWS, b += s->words * TILE_COLUMNS;
    }
}

static __attribute__((noinline)) void run_chunk(Tile *stack, const Chunk *chunk, long rows,
                                                const float *a, const float *b, Mode mode) {
    if (rows > 2 && paired(mode)) run_chunk_as(stack, chunk, TILE_ROWS, a, b, 1);
    else if (rows > 2) run_chunk_as(stack, chunk, TILE_ROWS, a, b, 0);
    else if (paired(mode)) run_chunk_as(stack, chunk, 2, a, b, 1);
    else run_chunk_as(stack, chunk, 2, a, b, 0);
}

INLINE Row row_from(const Array *x, long row, long column, long count) {
    return columns((Row){x->at + row * x->step[0], 0, x->half}, column, count);
}

// Asks for a tile's output and addends, which arrive while its chains run.
INLINE void prefetch_tile(const Job *job, long row, long rows, long column) {
    for (const Array *x = job->array; x < job->array + job->arrays; x += 3)
        for (long i = 0; x->at && i < rows; i++)
            for (long j = 0; j < TILE_COLUMNS; j += 16 << x->half)
                __builtin_prefetch(row_from(x, row + i, column + j, 0).at, 1, 2);
}

// Adds the addends in order and then +0, and writes the tile out.
INLINE void finish_tile(const Job *job, Tile *sums, long row, long rows, long column, long count) {
    for (const Array *x = job->array + 3; x < job->array + job->arrays; x += 3)
        for (long i = 0; x->at && i < rows; i++) {
            Row addend = row_from(x, row + i, column, count);
            UNROLLED(j, TILE_VECTORS) sums->at[i][j] += load(addend, j * LANES);
        }
    Array out = *job->array;
    for (long i = 0; i < rows; i++)
        UNROLLED(j, TILE_VECTORS) store(row_from(&out, row + i, column, count), j * LANES, sums->at[i][j] + 0.0f);
}

// The size of the fewest equal blocks, each a multiple of `unit` and about `limit` at most.
INLINE long block_size(long n, long limit, long unit) {
    return round_up(pieces(n, pieces(n, most(limit, unit))), unit);
}

static int matmul(const Job *job) {
    const long m = SIZE('M'), n = SIZE('N'), leaves = job->ints - 1;
    const Mode mode = mode_of(job->integer[0]);
    long words = 0, depth = 1, top = 0;
    for (int i = 1; i < job->arrays; i += 3) words += leaves * words_for(job->array[i].size[1] / leaves, mode);
    for (long leaf = 0; leaf < leaves; leaf++) depth = most(depth, ++top), top -= job->integer[1 + leaf];

    Chunk chunk;
    Cursor at = {0};
    // With few rows, the time goes into reading B, so it is read in the order that it is stored.
    const int thin = m <= 2 * TILE_ROWS, by_column = job->array[2].step[0] < job->array[2].step[1];
    const long room = block_size(most(words, 1), thin && !by_column ? THIN_WORDS : CHUNK_WORDS, LANES);
    next_chunk(job, &at, &chunk, room, mode);
    const int whole = at.leaf == leaves;
    const long wide = whole ? n : block_size(n, STACK_COLUMNS, TILE_COLUMNS);
    const long narrow = block_size(wide, thin && by_column ? 0 : RIGHT_WORDS / room, TILE_COLUMNS);
    const int one_right = whole && narrow >= n; // then B is packed once, and A a little at a time
    const long tall = block_size(m, one_right ? 96 : least(LEFT_WORDS / room, 1024), 2 * TILE_ROWS);

    const long a_stride = stride_for(room, TILE_ROWS), b_stride = stride_for(room, TILE_COLUMNS);
    const long a_room = room_for(tall, TILE_ROWS, a_stride), b_room = narrow / TILE_COLUMNS * b_stride;
    const long stack_count = whole ? 1 : tall / TILE_ROWS * (wide / TILE_COLUMNS);
    float *a = scratch(4 * (a_room + b_room + stack_count * depth * TILE));
    if (!a) return -1;
    float *b = a + a_room;
    Tile *stacks = (Tile *)(b + b_room);

    for (long left = 0; left < n; left += wide) for (long row = 0; row < m; row += tall) {
        const long rows = least(tall, m - row), right = least(left + wide, n);
        for (at = (Cursor){0}; at.leaf < leaves;) {
            Tile *stack = stacks;
            next_chunk(job, &at, &chunk, room, mode);
            const int last = at.leaf == leaves;
            pack_chunk(a, a_stride, &chunk, 0, row, rows, mode);
            for (long column = left; column < right; column += narrow) {
                const long count = least(narrow, right - column);
                if (!one_right || row == 0) pack_chunk(b, b_stride, &chunk, 1, column, count, mode);
                for (long i = 0; i < rows; i += TILE_ROWS) for (long j = 0; j < count; j += TILE_COLUMNS) {
                    const long height = least(TILE_ROWS, rows - i);
                    if (last) prefetch_tile(job, row + i, height, column + j);
                    run_chunk(stack, &chunk, height, a + i / TILE_ROWS * a_stride, b + j / TILE_COLUMNS * b_stride, mode);
                    if (last) finish_tile(job, stack, row + i, height, column + j, count - j);
                    if (!whole) stack += depth;
                }
            }
        }
    }
    return 0;
}
