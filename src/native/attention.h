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

// Some positions of one head, as lines of features.
INLINE Operand positions(const Array *x, long b, long h, long from, long count) {
    char *at = x->at + b * x->step[0] + from * x->step[1] + h * x->step[2];
    return (Operand){at, count, x->size[3], x->step[1], x->step[3], x->half};
}

// out[row][:] = the chain of a's row with the panel b, or its continuation.
INLINE void multiply(void *out, long rows, const float *a, long panel_step, int row_step, int k_step,
                     const float *b, long words, int resumes, Mode mode) {
    Stretch stretch = {.words = words, .resumes = resumes};
    for (Tile *tile = out; rows > 0; rows -= TILE_ROWS, a += panel_step, tile++)
        if (paired(mode)) run_stretch(tile, stretch, a, row_step, k_step, b, PAIRED);
        else run_stretch(tile, stretch, a, row_step, k_step, b, EXACT);
}

// A head's packed keys and values, and the working memory of its current block.
typedef struct {
    Mode mode;
    long width, feature_words, panels, left_stride, key_stride, query_stride;
    long queries, position, keys; // of the block: how many, the first one's position, what it sees
    int causal;
    float *left_keys, *left_values, *right, *block;
    Line *scores, *slopes, *words, *sums, *d_keys, *d_values;
} Head;

// out[key][query] = the chain over features, with `masked` where the key is after the query.
static void score(const Head *head, Line *out, const float *keys, Operand queries, float masked) {
    pack_right(head->block, 0, queries, head->mode);
    multiply(out, head->keys, keys, head->left_stride, 1, TILE_ROWS, head->block, head->feature_words, 0, head->mode);
    for (long key = head->position + 1; head->causal && key < head->keys; key++)
        QUERIES(j) out[key].at[j] = first_lanes(key - head->position - j * LANES, all(masked), out[key].at[j]);
    CELLS(i, j, KEYS_TOGETHER) out[head->keys + i].at[j] = all(masked);
}

// Turns scores into exp((score - max) * scale), and returns 1 / their sum in key order. If there
// are `slopes`, `dots` gets the chain of exponentials times slopes.
INLINE Line softmax_lanes(Line *scores, const Line *slopes, Line *dots, long keys, float scale) {
    Line top, sum = {0};
    QUERIES(j) top.at[j] = all(-FLT_MAX);
    for (long key = 0; key < keys; key++) QUERIES(j) top.at[j] = larger(scores[key].at[j], top.at[j]);
    for (long key = 0; key < keys; key += KEYS_TOGETHER) {
        Floats e[TOGETHER];
        CELLS(i, j, KEYS_TOGETHER) e[i * TILE_VECTORS + j] = (scores[key + i].at[j] - top.at[j]) * scale;
        exp_together(e, TOGETHER, SOFTMAX_FLOOR);
        CELLS(i, j, KEYS_TOGETHER) {
            sum.at[j] += scores[key + i].at[j] = e[i * TILE_VECTORS + j];
            if (slopes) dots->at[j] = fused(e[i * TILE_VECTORS + j], slopes[key + i].at[j], dots->at[j]);
        }
    }
    QUERIES(j) sum.at[j] = 1 / sum.at[j];
    return sum;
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

// Writes lines of sums * scale + 0 to features from `feature` on.
INLINE void put_lines(Operand to, long feature, const Line *sums, const float *scales) {
    for (long i = 0; i < to.width; i++) {
        Row row = {to.at + i * to.line_step, to.depth, to.half};
        QUERIES(j) store(row, feature + j * LANES, (scales ? sums[i].at[j] * scales[i] : sums[i].at[j]) + 0.0f);
    }
}

// out[query][:] = the chain over keys of weights[key][query] * the packed right operand.
static void sum_over_keys(const Head *head, Operand out, const Line *weights, const float *scales) {
    const Line *words = head->mode == EXACT ? weights : head->words;
    long count = words_for(head->keys, head->mode);
    for (long k = 0; head->mode != EXACT && k < count; k++) QUERIES(j) {
        if (!HAS_DOT) head->words[k].at[j] = to_bf16(weights[k].at[j]);
        else head->words[k].at[j] = pair_across(weights[2 * k].at[j], 2 * k + 1 < head->keys ? weights[2 * k + 1].at[j] : all(0));
    }
    for (long panel = 0; panel < head->panels; panel++) {
        multiply(head->sums, out.width, (float *)words, TILE_ROWS, 1, BLOCK, head->right + panel * head->key_stride, count, 0, head->mode);
        put_lines(out, panel * BLOCK, head->sums, scales);
    }
}

// Continues sums[panel][key][:], the chain over queries of weights[key][query] * x[query][:].
static void sum_over_queries(const Head *head, Line *sums, long lines, Line *weights, Operand x) {
    Mode mode = head->mode;
    for (long key = 0; mode != EXACT && key < head->keys; key++)
        UNROLLED(j, TILE_VECTORS >> HAS_DOT)
            weights[key].at[j] = words_along((Row){(char *)&weights[key], head->queries, 0}, j * LANES << HAS_DOT, mode_of(1));
    memset(weights + head->keys, 0, TILE_ROWS * sizeof(Line));
    pack_right(head->block, head->query_stride, transposed(x), mode);
    for (long panel = 0; panel < head->panels; panel++)
        multiply(sums + panel * lines, head->keys, (float *)weights, TILE, BLOCK, 1, head->block + panel * head->query_stride, words_for(head->queries, mode), 1, mode);
}

// From scores and dP, makes P in `scores` and dS = P * (dP - sum(P * dP)) * scale in `slopes`.
INLINE void softmax_backward(Line *scores, Line *slopes, long keys, float scale) {
    Line mean = {0}, inverse = softmax_lanes(scores, slopes, &mean, keys, scale);
    for (long key = 0; key < keys; key++) QUERIES(j) {
        Floats p = scores[key].at[j] *= inverse.at[j];
        slopes[key].at[j] = p * (slopes[key].at[j] - mean.at[j] * inverse.at[j]) * scale;
    }
}

// Lays out scratch memory for `keys` keys. `lines` is the room for a value of each.
static int start_heads(Head *head, const Job *job, long keys, long lines, int backward) {
    Mode mode = mode_of(job->integer[ATTEND_BF16]);
    long words = words_for(SIZE('D'), mode), panels = pieces(SIZE('D'), BLOCK);
    *head = (Head){mode, SIZE('D'), words, panels, stride_for(words, TILE_ROWS), stride_for(keys, BLOCK), stride_for(BLOCK, BLOCK), .causal = job->integer[CAUSAL]};
    long left = left_room(keys, head->left_stride), all_keys = lines * BLOCK;
    struct { void *pointer; long floats; } parts[] = {
        {&head->left_keys, left},
        {&head->right, panels * head->key_stride},
        {&head->block, panels * head->query_stride},
        {&head->sums, (BLOCK + TILE_ROWS) * BLOCK},
        {&head->scores, all_keys},
        {&head->words, all_keys},
        {&head->slopes, all_keys * backward},
        {&head->left_values, left * backward},
        {&head->d_keys, panels * all_keys * backward},
        {&head->d_values, panels * all_keys * backward},
    };
    enum { PARTS = sizeof parts / sizeof *parts };
    long floats = 0;
    for (int i = 0; i < PARTS; i++) floats += parts[i].floats;
    float *at = scratch(4 * floats);
    for (int i = 0; at && i < PARTS; at += parts[i++].floats) *(float **)parts[i].pointer = at;
    return at != NULL;
}

INLINE int attend(const Job *job, int backward) {
    const Array *x = job->array;
    const long length = SIZE('T'), room = x[KEY].size[1], lines = room + TILE_ROWS;
    const float scale = job->real[0];
    Head head;
    if (!start_heads(&head, job, room, lines, backward)) return -1;
    for (long b = 0; b < SIZE('B'); b++) for (long h = 0, packed = -1; h < SIZE('H'); h++) {
        long offset = !backward && x[OFFSETS].at ? index_at(&x[OFFSETS], b) : 0;
        long keys = head.causal ? offset + length : room;
        long shared = (job->integer[FIRST_HEAD] + job->start['H' - 'A'] + h) / job->integer[GROUP];
        if (shared != packed) {
            Operand k = positions(&x[KEY], b, shared, 0, keys), v = positions(&x[VALUE], b, shared, 0, keys);
            pack_left(head.left_keys, head.left_stride, k, head.mode);
            if (backward) pack_left(head.left_values, head.left_stride, v, head.mode);
            pack_right(head.right, head.key_stride, transposed(backward ? k : v), head.mode);
            packed = shared;
        }
        if (backward) memset(head.d_keys, 0, 2 * head.panels * lines * sizeof(Line));
        for (long first = 0; first < length; first += BLOCK) {
            head.queries = least(BLOCK, length - first), head.position = offset + first;
            head.keys = head.causal ? head.position + head.queries : keys;
            Operand q = positions(&x[QUERY], b, h, first, head.queries);
            Operand out = positions(&x[OUT], b, h, first, head.queries);
            score(&head, head.scores, head.left_keys, q, -INFINITY);
            if (!backward) {
                Line inverse = softmax_lanes(head.scores, NULL, NULL, head.keys, scale);
                drop(job, &head, head.scores, b, h);
                sum_over_keys(&head, out, head.scores, (float *)&inverse);
                continue;
            }
            Operand d_out = positions(&x[D_OUT], b, h, first, head.queries);
            score(&head, head.slopes, head.left_values, d_out, 0);
            drop(job, &head, head.slopes, b, h);
            softmax_backward(head.scores, head.slopes, head.keys, scale);
            drop(job, &head, head.scores, b, h);
            sum_over_keys(&head, out, head.slopes, NULL);
            sum_over_queries(&head, head.d_keys, lines, head.slopes, q);
            sum_over_queries(&head, head.d_values, lines, head.scores, d_out);
        }
        for (long panel = 0; backward && panel < head.panels; panel++) {
            put_lines(positions(&x[D_KEY], b, h, 0, keys), panel * BLOCK, head.d_keys + panel * lines, NULL);
            put_lines(positions(&x[D_VALUE], b, h, 0, keys), panel * BLOCK, head.d_values + panel * lines, NULL);
        }
    }
    return 0;
}

static int attention(const Job *job) { return attend(job, 0); }
static int attention_backward(const Job *job) { return attend(job, 1); }
