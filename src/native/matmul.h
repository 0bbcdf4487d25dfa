// The matrix product. Python gives the leaves' merge schedule, which each tile follows on its own
// small stack, so the tree costs a few adds for each leaf.
//
// The summed axis is cut into chunks. For each, a block of A is packed, and then each block of B,
// sized to stay in the second-level cache while the rows of A pass by. In BLIS's terms a chunk
// is KC deep, a block is MC by NC, and a tile is MR by NR.
#pragma once
#include "int8.h"

enum {
    CHUNK_WORDS = 1024,
    LEFT_WORDS = 524288,
    RIGHT_WORDS = 131072,
    CHUNK_SLICES = 128,
    STACK_SIDE = 1024, // with several chunks, every tile of a block keeps its stack between them
    PACKED_LINES = 32,
    HELD_ROWS = LANES == 16 ? 6 : 0,
    THIN_ROWS = LANES == 16 ? 16 : 4,
};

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
    long first_word;
    int slices, stretches, rounds;
    Slice slice[CHUNK_SLICES];
    Stretch stretch[CHUNK_SLICES];
} Chunk;

INLINE Mode product_mode(long format) { return format == FORMAT_INT8 ? INT8 : mode_of(format); }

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
        open = NULL;
    }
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

// The panels in `x`, whose rows are PACKED_LINES lines each, from line `first` on. `at` is NULL
// unless `x` can hold `count` lines of `words`.
static Side packed_side(const Array *x, int right, long first, long count, long words) {
    const long panel = right ? TILE_COLUMNS : TILE_ROWS, each = x->size[1] / PACKED_LINES;
    const int fits = PACKED_LINES % panel == 0 && first % panel == 0 &&
                     x->size[0] * PACKED_LINES >= first + count && each >= words + 16 &&
                     (x->size[0] == 1 || x->step[0] == 4 * x->size[1]);
    return (Side){fits ? (float *)x->at + first * each : NULL, each * panel, 1};
}

// Packs all of one operand, for products to share. Its arrays have a row for each line.
static int pack(const Job *job) {
    const long leaves = job->integer[PACK_LEAVES], lines = SIZE('N');
    const int right = job->integer[PACK_RIGHT] != 0, panel = right ? TILE_COLUMNS : TILE_ROWS;
    const Mode mode = product_mode(job->integer[PACK_FORMAT]);
    const Array *const first = job->array + 1, *const end = job->array + job->arrays;
    long words = 0;
    for (const Array *x = first; x < end; x++)
        words += leaves * packed_words(x->size[1] / leaves, mode);
    const Side side = packed_side(job->array, right, job->start['N' - 'A'], lines, words);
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
    const int panel = right ? TILE_COLUMNS : TILE_ROWS;
    if (side.packed) return side.at + from / panel * side.stride + chunk->first_word * panel;
    float *to = side.at;
    for (const Slice *s = chunk->slice; s < chunk->slice + chunk->slices; s++) {
        pack_slice(to, side.stride, operand(*s, right, from, count), right, mode, room);
        to += packed_words(s->depth, mode) * panel;
    }
    return side.at;
}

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
INLINE void merge(Line *top, Line *sums, int merges, int rounds) {
    for (; !rounds && merges > 0; merges--) {
        top -= TILE_ROWS;
        CELLS(i, j, TILE_ROWS) sums[i].at[j] = top[i].at[j] + sums[i].at[j];
    }
    CELLS(i, j, TILE_ROWS) top[i].at[j] = sums[i].at[j];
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
        merge(top, sums, s->merges - waits, chunk->rounds);
    }
}

INLINE void follow_blocks(Line *stack, const Chunk *chunk, Panels p) {
    static const Line zeros[TILE_ROWS];
    for (const Stretch *s = chunk->stretch, *end = s + chunk->stretches; s < end; s++) {
        Line sums[TILE_ROWS], *top = stack + s->top * TILE_ROWS;
        const Line *start = s->resumes ? top : zeros;
        if (s->words) {
            int8_kernel(sums, start, &p, s->words);
        } else { // only empty slices were left of the leaf
            CELLS(i, j, TILE_ROWS) sums[i].at[j] = start[i].at[j];
        }
        merge(top, sums, s->merges, chunk->rounds);
    }
}

// Not inlined, so that the accumulators have the registers to themselves.
static __attribute__((noinline)) void run_tile(Line *stack, const Chunk *chunk, const float *a,
                                               const float *b, Mode mode) {
    const Panels panels = {a, b, TILE_ROWS, 1, TILE_ROWS};
    if (mode == INT8) follow_blocks(stack, chunk, panels);
    else if (paired(mode)) follow_schedule(stack, chunk, panels, BF16_PAIRS);
    else follow_schedule(stack, chunk, panels, AS_IS);
}

// Asks for a tile's output and addends, which arrive while its chains run.
INLINE void prefetch_tile(const Job *job, long row, long column) {
    for (const Array *x = job->array; x < job->array + job->arrays; x += 3)
        for (long j = 0; x->at && j < TILE_COLUMNS; j += 16 << x->half)
            UNROLLED(i, TILE_ROWS) prefetch(row_of(x, row + i, column + j, 0).at);
}

// Adds the addends in order and then +0, and writes the sums out. Their rows are `width` apart.
INLINE void epilogue(const Job *job, float *sums, long width, long row, long rows, long column,
                     long count) {
    const int rounds = rounds_sums(job);
    for (const Array *x = job->array + FIRST_ADDEND; x < job->array + job->arrays; x += 3)
        for (long i = 0; x->at && i < rows; i++) {
            Row addend = row_of(x, row + i, column, count);
            VECTORS(j, count) {
                Floats *sum = (Floats *)(sums + i * width + j), term = load(addend, j);
                *sum = rounds ? to_bf16(*sum) + to_bf16(term) : *sum + term;
            }
        }
    const Array out = *job->array;
    for (long i = 0; rounds && !out.half && i < rows; i++)
        VECTORS(j, count) {
            Floats *sum = (Floats *)(sums + i * width + j);
            *sum = to_bf16(*sum);
        }
    for (long i = 0; i < rows; i++) {
        Row to = row_of(&out, row + i, column, count);
        VECTORS(j, count) store(to, j, *(Floats *)(sums + i * width + j) + 0.0f);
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
        epilogue(job, top - level, wide, 0, m, left, size);
    }
    return 0;
}

static int matmul(const Job *job) {
    const long m = SIZE('M'), n = SIZE('N'), leaves = job->ints - 1;
    const Mode mode = product_mode(job->integer[0]);
    const Array *const packed_a = job->array + 1, *const packed_b = job->array + 2;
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
    const long spare = mode == INT8 && words > CHUNK_WORDS ? int8_words(INT8_BLOCK) : 0; // none is cut
    const long kc = block_size(max(words, 1), CHUNK_WORDS, LANES) + spare;
    next_chunk(job, &at, &chunk, kc, mode);
    const int whole = at.leaf == leaves;
    const long wide = whole ? n : block_size(n, STACK_SIDE, TILE_COLUMNS);
    const long nc = block_size(wide, RIGHT_WORDS / kc, TILE_COLUMNS);
    const int one_b_block = whole && nc >= n; // then B is packed once, and A a little at a time
    const long max_mc = whole && packed_a->at ? m
                        : one_b_block         ? 96
                                              : min(LEFT_WORDS / kc, STACK_SIDE);
    const long mc = block_size(m, max_mc, 2 * TILE_ROWS);

    Side a = {NULL, stride_for(kc, TILE_ROWS)}, b = {NULL, stride_for(kc, TILE_COLUMNS)};
    const long a_room = packed_a->at ? 0 : ceil_div(mc + LANES, TILE_ROWS) * a.stride;
    const long b_room = packed_b->at ? 0 : nc / TILE_COLUMNS * b.stride;
    const long stack_room = depth * (whole ? TILE : mc * wide);
    if (!(a.at = scratch(4 * (a_room + b_room + stack_room + (mode == INT8) * INT8_ROOM))))
        return -1;
    b.at = a.at + a_room;
    float *const stacks = b.at + b_room, *const room = stacks + stack_room;
    if (packed_a->at) a = packed_side(packed_a, 0, job->start['M' - 'A'], m, words);
    if (packed_b->at) b = packed_side(packed_b, 1, job->start['N' - 'A'], n, words);
    if (!a.at || !b.at) return -1;
    const float *b_block = NULL;

    for (long left = 0; left < n; left += wide) {
        for (long row = 0; row < m; row += mc) {
            const long rows = min(mc, m - row), right = min(left + wide, n);
            for (at = (Cursor){0}; at.leaf < leaves;) {
                float *stack = stacks;
                next_chunk(job, &at, &chunk, kc, mode);
                // So much of the next tile's stack was left by the last chunk, and is no longer
                // cached.
                const long kept = (chunk.stretch->top + chunk.stretch->resumes) * TILE;
                const float *a_block = panels_of(a, &chunk, 0, row, rows, mode, room);
                for (long column = left; column < right; column += nc) {
                    const long count = min(nc, right - column), last = at.leaf == leaves;
                    if (!one_b_block || row == 0)
                        b_block = panels_of(b, &chunk, 1, column, count, mode, room);
                    for (long i = 0; i < rows; i += TILE_ROWS) {
                        const float *a_panel = a_block + i / TILE_ROWS * a.stride;
                        for (long j = 0; j < count; j += TILE_COLUMNS) {
                            const float *b_panel = b_block + j / TILE_COLUMNS * b.stride;
                            if (last) prefetch_tile(job, row + i, column + j);
                            for (long p = 0; p < kept; p += 16) prefetch(stack + depth * TILE + p);
                            run_tile((Line *)stack, &chunk, a_panel, b_panel, mode);
                            if (last)
                                epilogue(job, stack, TILE_COLUMNS, row + i,
                                         min(rows - i, TILE_ROWS), column + j,
                                         min(count - j, TILE_COLUMNS));
                            stack += !whole * depth * TILE;
                        }
                    }
                }
            }
        }
    }
    return 0;
}
