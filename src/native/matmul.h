// The matrix product. Python gives the leaves' merge schedule, which each tile follows on its own
// small stack, so the tree costs a few adds for each leaf.
//
// The summed axis is cut into chunks. For each, a block of A is packed, and then each block of B,
// sized to stay in the second-level cache while the rows of A pass by. In BLIS's terms a chunk
// is KC deep, a block is MC by NC, and a tile is MR by NR.
#pragma once
#include "panels.h"
#include "rounding.h"

enum {
    CHUNK_WORDS = 1280,
    LEFT_WORDS = 524288,
    RIGHT_WORDS = 131072,
    PACKED_RIGHT_WORDS = 98304, // leaves room for the next block to arrive
    STACK_SIDE = 1024, // with several chunks, every tile of a block saves its sums between them
    STREAMS = LANES == 16 ? 2 : 0, // narrower tiles have no loads to spare for prefetching
    INT8_STREAMS = LANES >= 8 ? 2 : 0,
    ASKING_ROWS = 64, // the tiles of fewer rows can't ask for all of the next block of B
    HELD_ROWS = LANES == 16 ? 6 : 0,
    THIN_ROWS = LANES == 16 ? 16 : 4,
};
enum { QUANTA = FIRST_A + 2, OFFSET, FLAGS }; // the last arrays of `matmul_rounded`
enum { CAP = 1 };                             // among its reals

// Adds the `level` floats at `top` to as many under them, `merges` times over.
static __attribute__((noinline)) void merge_levels(float *top, long level, long merges,
                                                   int rounds) {
    for (; merges > 0; merges--, top -= level)
        VECTORS(i, level) {
            Floats *left = (Floats *)(top - level + i), right = *(Floats *)(top + i);
            *left = rounds ? to_bf16(*left) + to_bf16(right) : *left + right;
        }
}

// Adds the sums to the `merges` values under `top`, and leaves the result on the stack.
INLINE void merge(Line *top, Line *sums, int rows, int merges, int rounds) {
    for (; !rounds && merges > 0; merges--) {
        top -= TILE_ROWS;
        CELLS(i, j, rows) sums[i].at[j] = top[i].at[j] + sums[i].at[j];
    }
    CELLS(i, j, rows) top[i].at[j] = sums[i].at[j];
    if (merges) merge_levels((float *)top, TILE, merges, 1);
}

// A leaf whose sibling comes next waits for it with HELD_ROWS of its rows in spare registers.
INLINE void follow_schedule(Line *stack, const Chunk *chunk, Panels p, Mode mode) {
    for (const Stretch *s = chunk->stretch, *end = s + chunk->stretches; s < end; s++) {
        Line sums[TILE_ROWS], held[TILE_ROWS], *top = stack + s->top * TILE_ROWS;
        const int waits =
            HELD_ROWS > 0 && !chunk->rounds && !s->merges && s + 1 < end && s[1].merges;
        micro_kernel(sums, s->resumes ? top : NULL, &p, s->words, mode);
        if (waits) {
            CELLS(i, j, TILE_ROWS) {
                Line *keep = i < HELD_ROWS ? held : top;
                keep[i].at[j] = sums[i].at[j];
            }
            __asm__("" ::: "memory"); // or GCC holds the other rows too, and spills
            s++;
            micro_kernel(sums, NULL, &p, s->words, mode);
            CELLS(i, j, TILE_ROWS) sums[i].at[j] += (i < HELD_ROWS ? held : top)[i].at[j];
        }
        merge(top, sums, TILE_ROWS, s->merges - waits, chunk->rounds);
    }
}

// `rows` is an argument of its own: as a field of `p`, it makes GCC spill the sums.
INLINE void follow_blocks(Line *stack, const Chunk *chunk, Panels p, int rows) {
    static const Line zeros[TILE_ROWS];
    for (const Stretch *s = chunk->stretch, *end = s + chunk->stretches; s < end; s++) {
        Line sums[TILE_ROWS], *top = stack + s->top * TILE_ROWS;
        const Line *last = s->resumes ? top : zeros;
        if (!s->words) { // only empty slices were left of the leaf
            CELLS(i, j, rows) sums[i].at[j] = last[i].at[j];
        } else {
            CELLS(i, j, rows) if (i < INT8_HELD_ROWS) sums[i].at[j] = last[i].at[j];
            for (;; s++, last = top) {
                int8_kernel(sums, last, &p, rows, s->words);
                if (s + 1 == end || !s[1].resumes) break;
                CELLS(i, j, rows) if (i >= INT8_HELD_ROWS) top[i].at[j] = sums[i].at[j];
            }
        }
        merge(top, sums, rows, s->merges, chunk->rounds);
    }
}

// Not inlined, so that the accumulators have the registers to themselves.
#define TILE_RUNNER(name, streams, cold, run)                                                      \
    static __attribute__((noinline)) void name(Line *stack, const Chunk *chunk, const float *a,    \
                                               const float *b, Upcoming next_a, Upcoming next_b) { \
        const Panels p = {a, b, TILE_ROWS, 1, TILE_ROWS, streams, {next_a, next_b}, cold};         \
        run;                                                                                       \
    }
TILE_RUNNER(float_tile, STREAMS, 0, follow_schedule(stack, chunk, p, AS_IS))
TILE_RUNNER(paired_tile, STREAMS, 0, follow_schedule(stack, chunk, p, BF16_PAIRS))
TILE_RUNNER(int8_tile, INT8_STREAMS, 0, follow_blocks(stack, chunk, p, INT8_ROWS))
TILE_RUNNER(cold_int8_tile, INT8_STREAMS, 1, follow_blocks(stack, chunk, p, INT8_ROWS))
TILE_RUNNER(cold_int8_row, 0, 1, follow_blocks(stack, chunk, p, 1)) // a decoder's one token

// Asks for a tile's output and addends, which arrive while its chains run.
INLINE void prefetch_tile(const Job *job, long row, long column) {
    for (const Array *x = job->array; x < job->array + job->arrays; x += 3)
        for (long j = 0; x->at && j < TILE_COLUMNS; j += 16 << x->half) {
            const char *at = row_of(x, row, column + j, 0).at;
            UNROLLED(i, TILE_ROWS) prefetch(at + i * x->step[0]);
        }
}

// Runs `body` with a `line` for each of `rows` rows of `x`. Each format gets its own copy.
#define OUTPUT_CELLS(x, body)                                                                      \
    UNROLLED(half, 2) if (half == (x).half) CELLS(i, j, rows) {                                    \
        const Row line = columns((Row){(x).at + (row + i) * (x).step[0], 0, half}, column, count); \
        body;                                                                                      \
    }

// What `add_rounded` would do with these sums. The one addend, if any, has the integers so far.
INLINE void round_sums(const Job *job, const Line *sums, int rows, long row, long column,
                       long count) {
    const Array out = job->array[0], before = job->array[FIRST_ADDEND];
    const Array quanta = job->array[QUANTA], flags = job->array[FLAGS];
    const float offset = SIZE('E') ? *(float *)job->array[OFFSET].at : 0, cap = job->real[CAP];
    for (long i = row; i < row + rows; i++, sums++) {
        Rounder rounder = {1 / *(float *)row_of(&quanta, i, 0, 1).at, offset, cap};
        const Row to = {out.at + i * out.step[0] + 4 * column, count};
        const Row from = {before.at + i * before.step[0] + 4 * column, count};
        UNROLLED(j, TILE_VECTORS) {
            const Floats x = first_lanes(count - j * LANES, sums->at[j], splat(0));
            store(to, j * LANES, add_term(&rounder, before.at ? load(from, j * LANES) : splat(0), x));
        }
        raise_flags(&rounder, flags.at ? row_of(&flags, i, 0, 1).at : NULL);
    }
}

// Adds the addends in order and then +0, and writes out `count` columns of each row of sums.
INLINE void epilogue(const Job *job, const Line *from, int rows, long row, long column,
                     long count) {
    if (job->real[CAP]) return round_sums(job, from, rows, row, column, count);
    const int rounds = rounds_sums(job);
    Line sums[TILE_ROWS];
    CELLS(i, j, rows) sums[i].at[j] = from[i].at[j];
    for (const Array *x = job->array + FIRST_ADDEND; x < job->array + job->arrays; x += 3) {
        if (x->at && rounds) {
            CELLS(i, j, rows) sums[i].at[j] = to_bf16(sums[i].at[j]);
            OUTPUT_CELLS(*x, sums[i].at[j] += to_bf16(load(line, j * LANES)))
        } else if (x->at) {
            OUTPUT_CELLS(*x, sums[i].at[j] += load(line, j * LANES))
        }
    }
    const Array out = *job->array;
    if (rounds && !out.half) CELLS(i, j, rows) sums[i].at[j] = to_bf16(sums[i].at[j]);
    OUTPUT_CELLS(out, store(line, j * LANES, sums[i].at[j] + 0.0f))
}

// The same for sums of any size, whose rows are `width` apart.
static void ragged_epilogue(const Job *job, const float *sums, long width, long row, long rows,
                            long column, long count) {
    for (long i = 0; i < rows; i++)
        for (long j = 0; j < count; j += TILE_COLUMNS)
            epilogue(job, (const Line *)(sums + i * width + j), 1, row + i, column + j, count - j);
}

// A block of the result, with its panels of one chunk.
typedef struct {
    const float *a, *b;
    long a_stride, b_stride, row, rows, column, columns;
    const float *next; // the packed block of B that is read after this one,
    long next_columns; // and its columns, if the tiles are to ask for it
    int cold;          // nothing has asked for these panels of B
    int last;          // chunk, after which the sums are written out
    float *stack;      // of the tile that is running, which so stays in the first-level cache
    float *saved;      // the next tile's sums that wait for a later chunk
    long saved_level;  // floats from one level of those to the next
} Block;

// Copies the levels from `first` up to `end` between a tile's stack and where it waits.
INLINE void copy_levels(float *to, long to_level, const float *from, long from_level, long first,
                        long end) {
    for (long level = first; level < end; level++) {
        const Line *tile = (const Line *)(from + level * from_level);
        CELLS(i, j, TILE_ROWS) ((Line *)(to + level * to_level))[i].at[j] = tile[i].at[j];
    }
}

// Panels may be in main memory. So each row of tiles shares the asking for the next panel of A, and
// the last rows that for the next block of B.
static void run_block(const Job *job, const Chunk *chunk, Block *x, Mode mode) {
    const int tall = panel_lines(0, mode);
    const long over = ceil_div(x->columns, TILE_COLUMNS), down = ceil_div(x->rows, tall);
    const long a_pace = ceil_div(4 * tall, over);
    const long b_pace = max(4, ceil_div(4 * TILE_COLUMNS, down));
    const long found = chunk->stretch->top + chunk->stretch->resumes;
    const long left = x->last ? 0 : chunk->levels;
    for (long i = 0; i < down; i++) {
        const long row = x->row + i * tall, b_asked = (down - 1 - i) * b_pace;
        const long rows = min(x->rows - i * tall, tall);
        __auto_type run_tile = mode == INT8 ? int8_tile : paired(mode) ? paired_tile : float_tile;
        if (mode == INT8 && x->cold && i == 0)
            run_tile = rows == 1 ? cold_int8_row : cold_int8_tile;
        for (long j = 0; j < over; j++, x->saved += x->saved_level ? TILE : 0) {
            const long column = x->column + j * TILE_COLUMNS;
            const long count = min(x->columns - j * TILE_COLUMNS, TILE_COLUMNS);
            const float *a = x->a + i * x->a_stride, *b = x->b + j * x->b_stride;
            Upcoming next_a = {(char *)(a + x->a_stride) + j * a_pace * chunk->words, a_pace};
            Upcoming next_b = {(char *)b, 0};
            if (j * TILE_COLUMNS < x->next_columns && b_asked < 4 * TILE_COLUMNS)
                next_b = (Upcoming){(char *)(x->next + j * x->b_stride) + b_asked * chunk->words,
                                    b_pace};
            if (x->last) prefetch_tile(job, row, column);
            for (long level = chunk->lowest; level < max(found, left); level++)
                UNROLLED(p, TILE / 16) prefetch(x->saved + level * x->saved_level + TILE + 16 * p);
            copy_levels(x->stack, TILE, x->saved, x->saved_level, chunk->lowest, found);
            run_tile((Line *)x->stack, chunk, a, b, next_a, next_b);
            if (!x->last)
                copy_levels(x->saved, x->saved_level, x->stack, TILE, chunk->lowest, left);
            else if (rows == TILE_ROWS && count == TILE_COLUMNS)
                epilogue(job, (Line *)x->stack, TILE_ROWS, row, column, TILE_COLUMNS);
            else if (rows == INT8_ROWS && count == TILE_COLUMNS)
                epilogue(job, (Line *)x->stack, INT8_ROWS, row, column, TILE_COLUMNS);
            else ragged_epilogue(job, x->stack, TILE_COLUMNS, row, rows, column, count);
        }
    }
}

// The size of the fewest equal blocks, each a multiple of `unit` and about `limit` at most.
INLINE long block_size(long n, long limit, long unit) {
    return round_up(ceil_div(n, ceil_div(n, max(limit, unit))), unit);
}

// With few rows, as in decoding, the time goes into reading B. So B is used as it is read.
static int thin_product(const Job *job, long words, long depth, Mode mode) {
    const long m = SIZE('M'), n = SIZE('N'), leaves = job->ints - 1;
    const long rows = m > 1 ? round_up(m, 4) : 1;
    const long wide = block_size(n, 2 * STACK_SIDE, 32) + 16;
    const long level = rows * wide; // floats in one level of the stack
    const long a_stride = round_up(words / leaves, 32) + 16;
    float *a = scratch(4 * (rows * a_stride + depth * level));
    if (!a) return -1;
    for (long left = 0; left < n; left += wide - 16) {
        const long size = min(wide - 16, n - left);
        float *top = a + rows * a_stride;
        for (long leaf = 0; leaf < leaves; leaf++, top += level) {
            memset(top, 0, 4 * level);
            for (const Array *x = job->array + FIRST_A; x < job->array + job->arrays; x += 3) {
                Slice s = {x, x->size[1] / leaves * leaf, x->size[1] / leaves};
                pack_lines(a, a_stride, operand(s, 0, 0, m), mode);
                read_operand((Destination){top, wide, 0, a, m, a_stride}, operand(s, 1, left, size),
                             mode);
            }
            merge_levels(top, level, job->integer[1 + leaf], rounds_sums(job));
            top -= level * job->integer[1 + leaf];
        }
        ragged_epilogue(job, top - level, wide, 0, m, left, size);
    }
    return 0;
}

// Chunks end with whole subtrees if they can, so that few sums have to wait for the next one.
INLINE long chunk_words(long words, long leaves, Mode mode) {
    if (words <= CHUNK_WORDS) return round_up(max(words, 1), LANES);
    long subtree = words / leaves;
    // A chunk of int8 ends between blocks, so it may need up to one more than its share.
    if (subtree > CHUNK_WORDS)
        return block_size(subtree, CHUNK_WORDS, LANES) + (mode == INT8) * int8_words(INT8_BLOCK);
    while (2 * subtree <= CHUNK_WORDS) subtree *= 2;
    return subtree;
}

static int matmul(const Job *job) {
    const long m = SIZE('M'), n = SIZE('N'), leaves = job->ints - 1;
    const Mode mode = product_mode(job->integer[0]);
    const int tall = panel_lines(0, mode);
    const Array *const packed_a = can_share(tall) ? job->array + LEFT_PANELS : &(Array){0};
    const Array *const packed_b = job->array + RIGHT_PANELS;
    long words = 0, depth = 1, top = 0, thin = m <= THIN_ROWS && mode != INT8 && !packed_b->at;
    for (const Array *x = job->array + FIRST_A; x < job->array + job->arrays; x += 3) {
        words += leaves * packed_words(x->size[1] / leaves, mode);
        thin &= x->step[1] == 4 >> x->half; // the rows of A must be contiguous
    }
    for (long i = 1; i <= leaves; i++) {
        top++;
        depth = max(depth, top);
        top -= job->integer[i];
    }
    if (thin) return thin_product(job, words, depth, mode);

    Chunk chunk;
    Cursor at = {0};
    const long kc = chunk_words(words, leaves, mode);
    next_chunk(job, &at, &chunk, kc, mode);
    const int whole = at.leaf == leaves;
    const long wide = whole ? n : block_size(n, STACK_SIDE, TILE_COLUMNS);
    const long b_words = packed_b->at ? PACKED_RIGHT_WORDS : RIGHT_WORDS;
    const long nc = block_size(wide, b_words / kc, TILE_COLUMNS);
    const int one_b_block = whole && nc >= n; // then B is packed once, and A a little at a time
    const long max_mc = whole && packed_a->at ? m
                        : one_b_block         ? 96
                                              : min(LEFT_WORDS / kc, STACK_SIDE);
    const long mc = block_size(m, max_mc, 2 * TILE_ROWS);

    Side a = {NULL, stride_for(kc, tall)}, b = {NULL, stride_for(kc, TILE_COLUMNS)};
    const long a_room = packed_a->at ? 0 : ceil_div(mc + LANES, tall) * a.stride;
    const long b_room = packed_b->at ? 0 : nc / TILE_COLUMNS * b.stride;
    const long saved_level = whole ? 0 : mc / tall * TILE_ROWS * wide;
    const long stack_room = depth * (TILE + saved_level);
    if (!(a.at = scratch(4 * (a_room + b_room + stack_room + (mode == INT8) * INT8_ROOM))))
        return -1;
    b.at = a.at + a_room;
    float *const stacks = b.at + b_room, *const room = stacks + stack_room;
    if (packed_a->at) a = packed_side(packed_a, tall, job->start['M' - 'A'], m, words);
    if (packed_b->at) b = packed_side(packed_b, TILE_COLUMNS, job->start['N' - 'A'], n, words);
    if (!a.at || !b.at) return -1;
    // The caller may go on to the columns after these.
    const long packed_columns = packed_b->size[0] * PACKED_LINES - job->start['N' - 'A'];
    Block block = {.a_stride = a.stride, .b_stride = b.stride};
    block.stack = stacks;
    block.saved_level = saved_level;

    for (long left = 0; left < n; left += wide) {
        for (long row = 0; row < m; row += mc) {
            const long right = min(left + wide, n);
            block.row = row;
            block.rows = min(mc, m - row);
            for (at = (Cursor){0}; at.leaf < leaves;) {
                block.saved = stacks + depth * TILE;
                next_chunk(job, &at, &chunk, kc, mode);
                block.last = at.leaf == leaves;
                block.a = panels_of(a, &chunk, 0, row, block.rows, mode, room);
                for (block.column = left; block.column < right; block.column += nc) {
                    block.columns = min(nc, right - block.column);
                    const int asks = b.packed && (mode != INT8 || block.rows >= ASKING_ROWS);
                    block.cold = b.packed && !block.next_columns;
                    long column = block.column + block.columns, word = chunk.first_word;
                    if (column == right) word = block.last ? 0 : at.words;
                    if (column == right && (!block.last || row + mc < m)) column = left;
                    block.next = b.at + column / TILE_COLUMNS * b.stride + word * TILE_COLUMNS;
                    block.next_columns = asks ? packed_columns - column : 0;
                    if (!one_b_block || row == 0)
                        block.b = panels_of(b, &chunk, 1, block.column, block.columns, mode, room);
                    run_block(job, &chunk, &block, mode);
                }
            }
        }
    }
    return 0;
}

// A product with a CAP is added to integer sums, and finds the rounding's arrays after its own.
static int rounded_product(const Job *job, Loop multiply) {
    Job product = *job;
    product.arrays = QUANTA;
    return multiply(&product);
}

static int matmul_rounded(const Job *job) { return rounded_product(job, matmul); }
