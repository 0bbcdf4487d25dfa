// Attention, one head and one block of queries at a time. Probabilities are never stored.
//
// Scores are held as [key][query], so each query has its own lane and its softmax is a plain walk
// over its keys. A block stops at its last query's key. Masked keys before that add exact zeros.
#pragma once
#include "functions.h"
#include "tile.h"

enum { BLOCK = TILE_COLUMNS, KEYS_TOGETHER = TOGETHER / TILE_VECTORS };
enum { OUT, QUERY, KEY, VALUE, SEEDS, OFFSETS, D_KEY = OFFSETS, D_VALUE, D_OUT }; // the arrays

typedef struct { Floats at[TILE_VECTORS]; } Line; // a value for each query of a block

#define QUERIES(j) UNROLLED(j, TILE_VECTORS)

// A head's packed keys and values, and the working memory of its current block.
typedef struct {
    Mode mode;
    long causal, lines, panels, left_stride, key_stride, query_stride;
    long position, keys; // of the block's first query, and how many keys the block sees
    float *left_keys, *left_values, *right, *block;
    Line *scores, *slopes, *words, *sums, *d_keys, *d_values;
} Head;

// Some positions of one head, as lines of features.
INLINE Operand positions(const Array *x, long b, long h, long from, long count) {
    char *at = x->at + b * x->step[0] + from * x->step[1] + h * x->step[2];
    return (Operand){at, count, x->size[3], x->step[1], x->step[3], x->half};
}

// A line of `out` for each row of a, whose tiles are `stride` floats apart, times the panel b.
INLINE void multiply(Line *out, Stretch s, long rows, const float *a, long stride, int row_step,
                     int k_step, const float *b, Mode mode) {
    for (; rows > 0; rows -= TILE_ROWS, a += stride, out += TILE_ROWS)
        if (paired(mode)) run_stretch((Tile *)out, s, a, row_step, k_step, b, PAIRED);
        else run_stretch((Tile *)out, s, a, row_step, k_step, b, EXACT);
}

// out[key][query] = the chain over features, or `masked` where the query doesn't see the key.
static void score(const Head *head, Line *out, const float *keys, Operand queries, float masked) {
    Stretch s = {words_for(queries.depth, head->mode)};
    pack_right(head->block, 0, queries, head->mode);
    multiply(out, s, head->keys, keys, head->left_stride, 1, TILE_ROWS, head->block, head->mode);
    for (long n = 1; head->causal && head->position + n < head->keys; n++) QUERIES(j) {
        Floats *x = &out[head->position + n].at[j];
        *x = first_lanes(n - j * LANES, all(masked), *x);
    }
    CELLS(i, j, KEYS_TOGETHER) out[head->keys + i].at[j] = all(masked);
}

// Turns scores into exp((score - max) * scale), and returns 1 / their sum in key order. With
// `dots`, also takes the chain of those exponentials times the slopes.
INLINE Line softmax_lanes(Head head, float scale, Line *dots) {
    Line top, sum = {0}, *scores = head.scores, *slopes = head.slopes;
    QUERIES(j) top.at[j] = all(-FLT_MAX);
    for (long key = 0; key < head.keys; key++)
        QUERIES(j) top.at[j] = larger(scores[key].at[j], top.at[j]);
    for (long key = 0; key < head.keys; key += KEYS_TOGETHER) {
        Line e[KEYS_TOGETHER];
        CELLS(i, j, KEYS_TOGETHER) e[i].at[j] = (scores[key + i].at[j] - top.at[j]) * scale;
        exp_together((Floats *)e, TOGETHER, SOFTMAX_FLOOR);
        CELLS(i, j, KEYS_TOGETHER) {
            sum.at[j] += scores[key + i].at[j] = e[i].at[j];
            if (dots) dots->at[j] = fused(e[i].at[j], slopes[key + i].at[j], dots->at[j]);
        }
    }
    QUERIES(j) sum.at[j] = 1 / sum.at[j];
    return sum;
}

// From scores and dP, makes P in `scores` and dS = P * (dP - sum(P * dP)) * scale in `slopes`.
INLINE void softmax_backward(Head head, float scale) {
    Line dots = {0}, inverse = softmax_lanes(head, scale, &dots);
    for (long key = 0; key < head.keys; key++) QUERIES(j) {
        Floats p = head.scores[key].at[j] *= inverse.at[j], *slope = &head.slopes[key].at[j];
        *slope = p * (*slope - dots.at[j] * inverse.at[j]) * scale;
    }
}

INLINE Words mix(Words x) {
    x = (x ^ x >> 16) * 0x7FEB352D;
    x = (x ^ x >> 15) * 0x846CA68B;
    return x ^ x >> 16;
}

// Zeroes the dropped entries of `x` and scales the rest.
static void drop(const Job *job, const Head *head, Line *x, long b, long h) {
    const Array *seeds = &job->array[SEEDS];
    if (!seeds->at) return;
    uint32_t seed = *(uint32_t *)(seeds->at + b * seeds->step[0] + h * seeds->step[1]);
    int32_t under = job->integer[DROP_UNDER];
    Mask scale = (Mask)all(job->real[1]);
    QUERIES(j) {
        Words hash = mix((Words)lane_numbers() + (uint32_t)(seed + head->position + j * LANES));
        for (long key = 0; key < head->keys; key++, hash += 0x9E3779B9)
            x[key].at[j] *= (Floats)(scale & ((Mask)(mix(hash) >> 8) >= under));
    }
}

// Writes lines of sums * scale + 0 to one panel of features.
INLINE void put_lines(Operand to, long panel, const Line *sums, const float *scales) {
    for (long i = 0; i < to.width; i++) QUERIES(j)
        store((Row){to.at + i * to.line_step, to.depth, to.half}, panel * BLOCK + j * LANES,
              sums[i].at[j] * (scales ? scales[i] : 1) + 0.0f);
}

// out[query][:] = the chain over keys of weights[key][query] * the packed right operand.
static void sum_over_keys(Head head, Operand out, Line *weights, const float *scales) {
    Stretch s = {words_for(head.keys, head.mode)};
    QUERIES(j) weights[head.keys].at[j] = all(0);
    for (long k = 0; head.mode != EXACT && k < s.words; k++) QUERIES(j)
        head.words[k].at[j] = HAS_DOT ? pair_across(weights[2 * k].at[j], weights[2 * k + 1].at[j])
                                      : to_bf16(weights[k].at[j]);
    const float *a = (float *)(head.mode == EXACT ? weights : head.words), *b = head.right;
    for (long panel = 0; panel < head.panels; panel++, b += head.key_stride) {
        multiply(head.sums, s, out.width, a, TILE_ROWS, 1, BLOCK, b, head.mode);
        put_lines(out, panel, head.sums, scales);
    }
}

// Continues sums[panel][key][:], the chain over queries of weights[key][query] * x[query][:].
static void sum_over_queries(Head head, Line *sums, Line *weights, Operand x) {
    Stretch s = {words_for(x.width, head.mode), .resumes = 1};
    for (long key = 0; head.mode != EXACT && key < head.keys; key++) {
        Row line = {(char *)&weights[key], x.width, 0};
        UNROLLED(j, TILE_VECTORS >> HAS_DOT)
            weights[key].at[j] = words_along(line, j * LANES << HAS_DOT, mode_of(1));
    }
    memset(weights + head.keys, 0, TILE_ROWS * sizeof(Line));
    pack_right(head.block, head.query_stride, transposed(x), head.mode);
    for (long panel = 0; panel < head.panels; panel++, sums += head.lines) {
        const float *b = head.block + panel * head.query_stride;
        multiply(sums, s, head.keys, (float *)weights, TILE, BLOCK, 1, b, head.mode);
    }
}

// Lays out scratch memory: once to measure it, and again to use it.
static int start_heads(Head *head, const Job *job, int backward) {
    long keys = job->array[KEY].size[1], panels = pieces(SIZE('D'), BLOCK);
    long left_stride = stride_for(SIZE('D'), TILE_ROWS), left = left_room(keys, left_stride);
    *head = (Head){mode_of(job->integer[ATTEND_BF16]), job->integer[CAUSAL], keys + TILE_ROWS,
                   panels, left_stride, stride_for(keys, BLOCK), stride_for(BLOCK, BLOCK)};
    for (uintptr_t pass = 0, at = 0, lines = head->lines * BLOCK; pass < 2; pass++) {
        if (pass && !(at = (uintptr_t)scratch(at))) return -1;
#define TAKE(part, floats) head->part = (void *)at, at += 4 * (floats)
        TAKE(left_keys, left), TAKE(right, panels * head->key_stride);
        TAKE(block, panels * head->query_stride), TAKE(sums, (BLOCK + TILE_ROWS) * BLOCK);
        TAKE(scores, lines), TAKE(words, lines);
        if (backward) TAKE(slopes, lines), TAKE(left_values, left);
        if (backward) TAKE(d_keys, panels * lines), TAKE(d_values, panels * lines);
    }
    return 0;
}

INLINE int attend(const Job *job, int backward) {
    const Array *x = job->array;
    const long length = SIZE('T'), group = job->integer[GROUP];
    const long first_head = job->integer[FIRST_HEAD] + job->start['H' - 'A'];
    Head head;
    if (start_heads(&head, job, backward)) return -1;
    for (long b = 0; b < SIZE('B'); b++) for (long h = 0; h < SIZE('H'); h++) {
        long offset = !backward && x[OFFSETS].at ? index_at(&x[OFFSETS], b) : 0;
        long keys = head.causal ? offset + length : x[KEY].size[1];
        long sharing = least(group - (first_head + h) % group, SIZE('H') - h);
        if (h == 0 || (first_head + h) % group == 0) {
            Operand k = positions(&x[KEY], b, (first_head + h) / group, 0, keys);
            Operand v = positions(&x[VALUE], b, (first_head + h) / group, 0, keys);
            pack_left(head.left_keys, head.left_stride, k, head.mode);
            if (backward) pack_left(head.left_values, head.left_stride, v, head.mode);
            pack_right(head.right, head.key_stride, transposed(backward ? k : v), head.mode);
        }
        if (backward) memset(head.d_keys, 0, 2 * head.panels * head.lines * sizeof(Line));
        for (long first = 0; first < length; first += BLOCK) {
            Operand q = positions(&x[QUERY], b, h, first, least(BLOCK, length - first));
            Operand out = positions(&x[OUT], b, h, first, q.width);
            head.position = offset + first;
            head.keys = head.causal ? head.position + q.width : keys;
            if (!backward && length == 1 && !x[SEEDS].at) {
                // A decoding step fills its lanes with the heads that share these keys.
                q.line_step = x[QUERY].step[2], out.line_step = x[OUT].step[2];
                q.width = out.width = least(sharing, BLOCK), h += q.width - 1;
            }
            score(&head, head.scores, head.left_keys, q, -INFINITY);
            if (!backward) {
                Line inverse = softmax_lanes(head, job->real[0], NULL);
                drop(job, &head, head.scores, b, h);
                sum_over_keys(head, out, head.scores, (float *)&inverse);
                continue;
            }
            Operand d_out = positions(&x[D_OUT], b, h, first, q.width);
            score(&head, head.slopes, head.left_values, d_out, 0);
            drop(job, &head, head.slopes, b, h);
            softmax_backward(head, job->real[0]);
            drop(job, &head, head.scores, b, h);
            sum_over_keys(head, out, head.slopes, NULL);
            sum_over_queries(head, head.d_keys, head.slopes, q);
            sum_over_queries(head, head.d_values, head.scores, d_out);
        }
        for (long i = 0; backward && i < head.panels; i++) {
            long at = i * head.lines;
            put_lines(positions(&x[D_KEY], b, h, 0, keys), i, head.d_keys + at, NULL);
            put_lines(positions(&x[D_VALUE], b, h, 0, keys), i, head.d_values + at, NULL);
        }
    }
    return 0;
}

static int attention(const Job *job) { return attend(job, 0); }
static int attention_backward(const Job *job) { return attend(job, 1); }
