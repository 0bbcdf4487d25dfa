// Attention, one head and one block of queries at a time. Probabilities are never stored.
//
// Scores are held as [key][query], so each query has its own lane and its softmax is a plain walk
// over its keys. Chains skip the tiles that are wholly masked. Other masked keys add exact zeros.
#pragma once
#include "functions.h"
#include "tile.h"

enum { BLOCK = TILE_COLUMNS, FEW = TOGETHER / TILE_VECTORS }; // of queries, and of keys
enum { OUT, QUERY, KEY, VALUE, SEEDS, STARTS, STOPS, VISIBLE, OFFSETS }; // the arrays
enum { D_KEY = OFFSETS, D_VALUE, D_OUT };

#define QUERIES(j) UNROLLED(j, TILE_VECTORS) // a Line has a value for each query of a block

// The keys that each query of a block sees: those from its start to its stop that are visible.
typedef struct {
    union {
        int32_t of[BLOCK];
        Mask at[TILE_VECTORS];
    } start, stop;
    long all_from, all_to; // the keys that are in every query's span
    Array visible;
} Sight;

// A head's packed keys and values, and the working memory of its current block.
typedef struct {
    Mode mode;
    long causal, lines, panels, whole_panels, line_stride, key_stride, query_stride;
    float scale, kept;
    int32_t drop_under;
    const uint32_t *seed; // NULL without dropout
    const Sight *sight;
    long position; // of the block's first query
    long from, to; // the keys that the block sees. Scores begin at `from`, the start of a tile.
    long begun;    // the keys before this have chains in d_keys and d_values
    float *left_keys, *left_values, *right, *queries, *d_outs;
    Line *scores, *d_probs, *d_keys, *d_values;
} Head;

// Some positions of one head, as lines of features.
INLINE Operand positions(const Array *x, long b, long h, long from, long count) {
    char *at = x->at + b * x->step[0] + from * x->step[1] + h * x->step[2];
    return (Operand){at, count, x->size[3], x->step[1], x->step[3], x->half};
}

// Row b of an optional array of integers.
INLINE Array integers_of(const Array *x, long b) {
    return (Array){x->at ? x->at + b * x->step[0] : NULL, {x->step[1]}};
}

INLINE int hidden(const Sight *sight, long key) {
    return sight->visible.at && !index_at(&sight->visible, key);
}

// In 32 bits, so that the compiler makes vectors of loops over a block.
#define LESSER(a, b) ((a) < (b) ? (a) : (b))
#define GREATER(a, b) ((a) > (b) ? (a) : (b))

// Finds what `count` queries from the `first` see, among `keys`. Spare lanes repeat the last query.
INLINE void aim(Head *head, Sight *sight, const Job *job, long b, long first, long count,
                long keys) {
    const Array starts = integers_of(&job->array[STARTS], b);
    const Array stops = integers_of(&job->array[STOPS], b);
    sight->visible = integers_of(&job->array[VISIBLE], b);
    int32_t *start = sight->start.of, *stop = sight->stop.of;
    const int32_t last = count - 1, reach = head->causal ? head->position + 1 : keys, end = keys;
    for (int i = 0; i < BLOCK; i++) {
        start[i] = 0;
        stop[i] = LESSER(reach + LESSER(i, last), end);
    }
    for (long i = 0; starts.at && stops.at && i < BLOCK; i++) {
        start[i] = max(index_at(&starts, first + min(i, last)), 0);
        stop[i] = min(index_at(&stops, first + min(i, last)), stop[i]);
    }
    // A span starts at a visible key, or is empty. Neighbours share the search for it.
    for (long i = 0, given = 0, found = 0; sight->visible.at && i < BLOCK; i++) {
        if (start[i] < given || start[i] > found) found = start[i];
        while (found < stop[i] && hidden(sight, found)) found++;
        given = start[i];
        start[i] = found;
    }
    int32_t from = end, to = 0, all_from = 0, all_to = end;
    for (int i = 0; i < BLOCK; i++) {
        from = LESSER(from, start[i]);
        to = GREATER(to, stop[i]);
        all_from = GREATER(all_from, start[i]);
        all_to = LESSER(all_to, stop[i]);
    }
    sight->all_from = all_from;
    sight->all_to = all_to;
    head->from = from;
    head->to = to;
    while (head->to > head->from && hidden(sight, head->to - 1)) head->to--;
    head->from = min(head->from, head->to) / TILE_ROWS * TILE_ROWS;
}

// Whether every query of the block sees every key of a tile.
INLINE int in_full_sight(const Sight *sight, long key) {
    int full = key >= sight->all_from && key + TILE_ROWS <= sight->all_to;
    for (long i = 0; full && sight->visible.at && i < TILE_ROWS; i++)
        full = !hidden(sight, key + i);
    return full;
}

// Puts `fill` where a tile's keys are not seen. Done in registers, this makes AVX2's chains spill.
INLINE void hide(Line *tile, const Sight *sight, long key, long to, float fill) {
#pragma GCC unroll 1
    for (long i = 0; i < TILE_ROWS; i++) {
        const int32_t at = key + i >= to || hidden(sight, key + i) ? -1 : key + i;
        QUERIES(j) {
            Mask seen = (at >= sight->start.at[j]) & (at < sight->stop.at[j]);
            tile[i].at[j] = (Floats)((seen & (Mask)tile[i].at[j]) | (~seen & (Mask)splat(fill)));
        }
    }
}

INLINE Words mix(Words x) {
    x = (x ^ x >> 16) * 0x7FEB352D;
    x = (x ^ x >> 15) * 0x846CA68B;
    return x ^ x >> 16;
}

// Zeroes the dropped entries of `count` keys, and scales the rest.
INLINE void drop(Head head, Line *x, long key, int count) {
    if (__builtin_expect(head.seed == NULL, 1)) return;
    CELLS(i, j, count) {
        Words query = (Words)lane_numbers() + (uint32_t)(*head.seed + head.position + j * LANES);
        Mask hash = (Mask)(mix(mix(query) + (uint32_t)(key + i) * 0x9E3779B9) >> 8);
        x[i].at[j] *= (Floats)((Mask)splat(head.kept) & (hash >= head.drop_under));
    }
}

// Fills `scores` from the queries, and returns each one's largest. Or fills `d_probs` with dP, from
// the output's gradient. Each is a chain over features.
INLINE Line score(Head head, Operand x, int d_probs) {
    const long stride = head.line_stride;
    const Sight *sight = head.sight;
    const float *a = d_probs ? head.left_values : head.left_keys;
    Line top, tile[TILE_ROWS], *out = d_probs ? head.d_probs : head.scores;
    QUERIES(j) top.at[j] = splat(-FLT_MAX);
    pack_b_panels(head.queries, 0, x, head.mode);
    for (long key = head.from; key < head.to; key += TILE_ROWS) {
        Panels panels = {a + key * stride, head.queries, TILE_ROWS, stride, 1};
        micro_kernel(tile, NULL, &panels, words_for(x.depth, head.mode), head.mode);
        Line *lines = out + key - head.from;
        CELLS(i, j, TILE_ROWS) lines[i].at[j] = tile[i].at[j];
        if (!in_full_sight(sight, key)) hide(lines, sight, key, head.to, d_probs ? 0 : -INFINITY);
        if (d_probs) drop(head, lines, key, TILE_ROWS);
        CELLS(i, j, TILE_ROWS) top.at[j] = maximum(lines[i].at[j], top.at[j]);
    }
    return top;
}

// Stores a few keys' lines as the words of chains over keys.
INLINE void put_words(Line *words, long key, const Line *x, Mode mode) {
    words += key >> paired(mode);
    if (paired(mode)) {
        QUERIES(j) words->at[j] = pair_across(x[0].at[j], x[FEW - 1].at[j]);
    } else {
        CELLS(i, j, FEW) words[i].at[j] = mode == AS_IS ? x[i].at[j] : to_bf16(x[i].at[j]);
    }
}

// Turns scores into e = exp((score - top) * scale), and returns 1 / their sum in key order. With
// `dots`, also takes the chain of e times the d_probs. Without, leaves e dropped and as words.
INLINE Line exponentiate(Head head, Line top, Line *dots) {
    Line sum = {0}, e[FEW], *scores = head.scores;
    for (long key = 0; key < round_up(head.to - head.from, TILE_ROWS); key += FEW) {
        Floats x[FEW][TILE_VECTORS];
        CELLS(i, j, FEW) x[i][j] = (scores[key + i].at[j] - top.at[j]) * head.scale;
        exp_together(*x, SOFTMAX_FLOOR);
        CELLS(i, j, FEW) {
            e[i].at[j] = x[i][j];
            sum.at[j] += x[i][j];
        }
        if (dots) {
            CELLS(i, j, FEW) dots->at[j] = fmadd(x[i][j], head.d_probs[key + i].at[j], dots->at[j]);
        } else {
            drop(head, e, head.from + key, FEW);
        }
        put_words(scores, key, e, dots ? AS_IS : head.mode);
    }
    QUERIES(j) {
        Mask sees = head.sight->start.at[j] < head.sight->stop.at[j]; // else it gives zeros
        sum.at[j] = (Floats)((Mask)(1 / sum.at[j]) & sees);
    }
    return sum;
}

// Writes lines of sums * scale + 0 to one panel of features.
INLINE void put_lines(Operand to, long panel, const Line *sums, const float *scales) {
    for (long i = 0; i < to.width; i++) {
        Row line = {to.at + i * to.line_step, to.depth, to.half};
        QUERIES(j)
            store(line, panel * BLOCK + j * LANES, sums[i].at[j] * (scales ? scales[i] : 1) + 0.0f);
    }
}

// Runs two tiles of chains of which only the first vectors matter, as one tile. A head of 80
// features would otherwise cost as much as one of 96.
INLINE void narrow_tiles(Line *sums[2], int begun, const Panels p[2], long words, Mode mode) {
    Line tile[TILE_ROWS];
    UNROLLED(i, p->rows) UNROLLED(n, 2) tile[i].at[n] = begun ? sums[n][i].at[0] : splat(0);
    for (long k = 0; k < words; k++) {
        UNROLLED(i, p->rows) UNROLLED(n, 2) {
            const float *a = p[n].a + i * p[n].row_step + k * p[n].k_step;
            tile[i].at[n] = chain_step(a, ((const Line *)p[n].b)[k].at[0], tile[i].at[n], mode);
        }
    }
    UNROLLED(i, p->rows) UNROLLED(n, 2) sums[n][i].at[0] = tile[i].at[n];
}

INLINE int is_narrow(Head head, long panel) { return LANES == 16 && panel == head.whole_panels; }

// out[query][:] = the chain over keys of words[key][query] * the packed right operand.
INLINE void sum_over_keys(Head head, Operand out, const Line *words, const float *scales) {
    const int rows = BLOCK % TILE_ROWS ? 4 : TILE_ROWS;
    const float *a = (float *)words, *b = head.right + words_for(head.from, head.mode) * BLOCK;
    Line sums[BLOCK], tile[TILE_ROWS];
    for (long panel = 0; panel < head.panels; panel++, b += head.key_stride) {
        const int tiles = is_narrow(head, panel) ? 2 : 1;
        for (long row = 0; row < out.width; row += tiles * rows) {
            long to = head.causal ? min(head.to, head.position + row + tiles * rows) : head.to;
            long count = words_for(to - head.from, head.mode);
            Panels p[] = {{a + row, b, rows, 1, BLOCK}, {a + row + rows, b, rows, 1, BLOCK}};
            if (tiles == 2) {
                narrow_tiles((Line *[]){sums + row, sums + row + rows}, 0, p, count, head.mode);
                continue;
            }
            micro_kernel(tile, NULL, p, count, head.mode);
            CELLS(i, j, rows) sums[row + i].at[j] = tile[i].at[j];
        }
        put_lines(out, panel, sums, scales);
    }
}

// Continues a tile of d_keys and of d_values: the chains over queries of dS * q, and of P * dout.
INLINE void sum_over_queries(Head head, long key, const Line *ds, const Line *p, long queries) {
    const long blind = head.causal ? max(key - head.position, 0) >> paired(head.mode) : 0;
    const long count = words_for(queries, head.mode) - blind, begun = key < head.begun;
    for (long panel = 0; panel < head.panels; panel++) {
        const long at = panel * head.lines + key, b = panel * head.query_stride + blind * BLOCK;
        Line tile[TILE_ROWS], *sums[] = {head.d_keys + at, head.d_values + at};
        Panels panels[] = {{(float *)ds + blind, head.queries + b, TILE_ROWS, BLOCK, 1},
                           {(float *)p + blind, head.d_outs + b, TILE_ROWS, BLOCK, 1}};
        if (is_narrow(head, panel)) {
            narrow_tiles(sums, begun, panels, count, head.mode);
            continue;
        }
        UNROLLED(n, 2) {
            micro_kernel(tile, begun ? sums[n] : NULL, panels + n, count, head.mode);
            CELLS(i, j, TILE_ROWS) sums[n][i].at[j] = tile[i].at[j];
        }
    }
}

// Begins the chains of the keys up to `to`, which no query has seen so far, with zeros.
INLINE void skip_keys(Head *head, long to) {
    for (long panel = 0; panel < head->panels && head->begun < to; panel++) {
        const long at = panel * head->lines + head->begun;
        memset(head->d_keys + at, 0, (to - head->begun) * sizeof(Line));
        memset(head->d_values + at, 0, (to - head->begun) * sizeof(Line));
    }
    head->begun = max(head->begun, to);
}

// P and dS = P * (dP - sum(P * dP)) * scale are made a tile at a time, and used at once.
INLINE void backward_block(Head head, Operand dq, Operand q, Operand d_out) {
    const Mode mode = head.mode;
    Line top = score(head, q, 0);
    Line mean = {0}, p[FEW], ds[FEW], along[2][TILE_ROWS];
    score(head, d_out, 1);
    Line inverse = exponentiate(head, top, &mean);
    QUERIES(j) mean.at[j] *= inverse.at[j];
    pack_b_panels(head.queries, head.query_stride, transposed(q), mode);
    pack_b_panels(head.d_outs, head.query_stride, transposed(d_out), mode);
    for (long key = head.from; key < head.to; key += TILE_ROWS) {
#pragma GCC unroll 1
        for (long row = 0; row < TILE_ROWS; row += FEW) {
            const long at = key - head.from + row;
            CELLS(i, j, FEW) p[i].at[j] = head.scores[at + i].at[j] * inverse.at[j];
            CELLS(i, j, FEW)
                ds[i].at[j] = p[i].at[j] * (head.d_probs[at + i].at[j] - mean.at[j]) * head.scale;
            drop(head, p, key + row, FEW);
            put_words(head.d_probs, at, ds, mode);
            if (!paired(mode)) {
                put_words(along[0], row, p, mode);
                continue;
            }
            UNROLLED(i, FEW) {
                along[0][row + i].at[0] = pair_along(p[i].at[0], p[i].at[1]);
                along[1][row + i].at[0] = pair_along(ds[i].at[0], ds[i].at[1]);
            }
        }
        const Line *d_probs = paired(mode) ? along[1] : head.d_probs + key - head.from;
        sum_over_queries(head, key, d_probs, along[0], q.width);
    }
    sum_over_keys(head, dq, head.d_probs, NULL);
}

// Takes `floats` of working memory at `*at`.
INLINE void *carve(uintptr_t *at, long floats) {
    void *part = (void *)*at;
    *at += 4 * floats;
    return part;
}

// Lays a head's buffers out from the address `at`, and returns their end. From 0, that is their
// size.
INLINE uintptr_t lay_out(Head *head, uintptr_t at, int backward) {
    const long left = head->lines * head->line_stride, scores = head->lines * BLOCK;
    head->left_keys = carve(&at, left);
    head->right = carve(&at, head->panels * head->key_stride);
    head->scores = carve(&at, scores);
    head->queries = carve(&at, head->panels * head->query_stride);
    head->d_outs = carve(&at, head->panels * head->query_stride);
    if (backward) {
        head->d_probs = carve(&at, scores);
        head->left_values = carve(&at, left);
        head->d_keys = carve(&at, head->panels * scores);
        head->d_values = carve(&at, head->panels * scores);
    }
    return at;
}

INLINE int attend(const Job *job, int backward, Mode mode) {
    const Array *x = job->array, *seeds = &x[SEEDS];
    const long length = SIZE('T'), group = job->integer[GROUP], capacity = x[KEY].size[1];
    const long first_head = job->integer[FIRST_HEAD] + job->start['H' - 'A'];
    Sight sight;
    Head head = {
        .sight = &sight,
        .mode = mode,
        .causal = job->integer[CAUSAL],
        .lines = capacity + TILE_ROWS,
        .panels = ceil_div(SIZE('D'), BLOCK),
        .whole_panels = ceil_div(SIZE('D'), LANES) / TILE_VECTORS,
        .line_stride = round_up(words_for(SIZE('D'), mode), LANES),
        .key_stride = stride_for(capacity, BLOCK),
        .query_stride = stride_for(BLOCK, BLOCK),
        .scale = job->real[0],
        .kept = job->real[1],
        .drop_under = job->integer[DROP_UNDER],
    };
    void *memory = scratch(lay_out(&head, 0, backward));
    if (!memory) return -1;
    lay_out(&head, (uintptr_t)memory, backward);

    for (long b = 0; b < SIZE('B'); b++) {
        for (long h = 0; h < SIZE('H'); h++) {
            long offset = !backward && x[OFFSETS].at ? index_at(&x[OFFSETS], b) : 0;
            long keys = head.causal ? offset + length : capacity;
            long sharing = min(group - (first_head + h) % group, SIZE('H') - h);
            if (seeds->at)
                head.seed = (void *)(seeds->at + b * seeds->step[0] + h * seeds->step[1]);
            if (h == 0 || (first_head + h) % group == 0) {
                Operand k = positions(&x[KEY], b, (first_head + h) / group, 0, keys);
                Operand v = positions(&x[VALUE], b, (first_head + h) / group, 0, keys);
                pack_b_panels(head.right, head.key_stride, transposed(backward ? k : v), mode);
                pack_lines(head.left_keys, head.line_stride, k, mode);
                if (backward) pack_lines(head.left_values, head.line_stride, v, mode);
            }
            head.begun = 0;
            for (long first = 0; first < length; first += BLOCK) {
                Operand q = positions(&x[QUERY], b, h, first, min(BLOCK, length - first));
                Operand out = positions(&x[OUT], b, h, first, q.width);
                head.position = offset + first;
                aim(&head, &sight, job, b, first, q.width, keys);
                if (backward) {
                    skip_keys(&head, head.from);
                    backward_block(head, out, q, positions(&x[D_OUT], b, h, first, q.width));
                    head.begun = max(head.begun, round_up(head.to, TILE_ROWS));
                    continue;
                }
                if (length == 1 && !head.seed) {
                    // A decoding step fills its lanes with the heads that share these keys.
                    q.line_step = x[QUERY].step[2];
                    out.line_step = x[OUT].step[2];
                    q.width = out.width = min(sharing, BLOCK);
                    h += q.width - 1;
                }
                Line inverse = exponentiate(head, score(head, q, 0), NULL);
                sum_over_keys(head, out, head.scores, (float *)&inverse);
            }
            if (backward) skip_keys(&head, keys);
            for (long i = 0, at = 0; backward && i < head.panels; i++, at += head.lines) {
                put_lines(positions(&x[D_KEY], b, h, 0, keys), i, head.d_keys + at, NULL);
                put_lines(positions(&x[D_VALUE], b, h, 0, keys), i, head.d_values + at, NULL);
            }
        }
    }
    return 0;
}

// Each precision and direction gets its own copy of the loops.
static int attention(const Job *job) {
    return job->integer[ATTEND_BF16] ? attend(job, 0, mode_of(1)) : attend(job, 0, AS_IS);
}

static int attention_backward(const Job *job) {
    return job->integer[ATTEND_BF16] ? attend(job, 1, mode_of(1)) : attend(job, 1, AS_IS);
}
