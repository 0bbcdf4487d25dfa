// Attention for one block of a head's queries. Only a few blocks' probabilities are ever stored.
//
// Scores are held as [key][query], so each query has its own lane and its softmax is a plain walk
// over its keys. Chains skip the tiles that are wholly masked. Other masked keys add exact zeros,
// unless a factor is infinite or NaN. Then the chains are run again over only what is seen, so that
// a tile's size never decides where such a value spreads.
#pragma once
#include "functions.h"
#include "tile.h"

enum { BLOCK = TILE_COLUMNS, FEW = TOGETHER / TILE_VECTORS }; // of queries, and of keys
enum {
    BAND_BLOCKS = 4,       // backward sums over so many blocks of queries in one pass
    IN_RUNS = LANES == 16, // see run_of
    CACHED_KEYS = 512,     // with more, a head's buffers outgrow the second-level cache,
    SOON = 3 * TILE_ROWS,  // and are asked for so many keys ahead
};
enum { OUT, QUERY, KEY, VALUE, SEEDS, STARTS, STOPS, VISIBLE, SINKS, OFFSETS, POSITIONS }; // arrays
enum { KEPT_BANDS = POSITIONS + 1, STAMPS };
enum { D_KEY = OFFSETS, D_VALUE, D_OUT, D_SINKS };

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
    long uncached, causal, lines, panels, line_stride, key_stride, query_stride;
    long features[2]; // of a key, and of a value
    float scale, kept;
    int32_t drop_under;
    const uint32_t *seed; // NULL without dropout
    Line *sinks;          // NULL, or the block's sinks. They become e, then their gradient.
    const Sight *sight;
    long position; // of the block's first query
    long origin;   // it sees no key before this
    long from, to; // the keys that the block sees. Scores begin at `from`, the start of a tile.
    long begun;    // the keys before this have chains in d_keys and d_values
    float *left_keys, *left_values, *right, *queries;
    Line *scores, *d_probs, *d_keys, *d_values;
} Head;

// What backward keeps of a block until its band ends: the operands of dK's chains, and of dV's.
typedef struct {
    long position, count, from, to;
    Sight sight;
    int masked_are_zero; // in dS and P, which fails if a query's mean isn't finite
    Line *left[2];   // dS and P, a line for each key. In pairs, each has half of a line.
    float *right[2]; // the panels of q and of dout
} Kept;

INLINE void ask_for(const void *at, int bytes) {
    UNROLLED(line, bytes / 64) prefetch((const char *)at + 64 * line);
}

// So many words of a key lie together. Runs of one vector put a tile's rows a constant apart, which
// takes no registers. With narrower vectors, a loop for each run costs more than that saves.
INLINE long run_of(long stride) { return IN_RUNS ? LANES : stride; }

// Packs keys or values for chains over features, as [tile][run][key][word].
INLINE void pack_by_key(float *to, long stride, Operand x, Mode mode) {
    for (long i = 0; i < x.width; i++) {
        const Row line = {x.at + i * x.line_step, x.depth, x.half};
        float *row = to + i / TILE_ROWS * TILE_ROWS * stride + i % TILE_ROWS * run_of(stride);
        VECTORS(k, words_for(x.depth, mode)) {
            prefetch(columns(line, k << paired(mode), 0).at + SOON * x.line_step);
            *(Floats *)(row + k * (IN_RUNS ? TILE_ROWS : 1)) =
                words_along(line, k << paired(mode), mode);
        }
    }
}

// Some positions of one head, as lines of features.
INLINE Operand positions(const Array *x, long b, long h, long from, long count) {
    char *at = x->at + b * x->step[0] + from * x->step[1] + h * x->step[2];
    return (Operand){at, count, x->size[3], x->step[1], x->step[3], x->half};
}

// Copies a float for each of a block's `count` queries.
INLINE void move_lanes(Line *line, const Array *x, long b, long h, long first, long count,
                       int stores) {
    char *at = x->at + b * x->step[0] + first * x->step[1] + h * x->step[2];
    for (long i = 0; i < (stores ? count : BLOCK); i++) {
        float *lane = (float *)line + i, *value = (float *)(at + min(i, count - 1) * x->step[1]);
        if (stores) *value = *lane + 0.0f;
        else *lane = *value;
    }
}

// Takes `floats` of working memory at `*at`.
INLINE void *carve(uintptr_t *at, long floats) {
    void *part = (void *)*at;
    *at += 4 * floats;
    return part;
}

// Row b of an optional array of integers.
INLINE Array integers_of(const Array *x, long b) {
    return (Array){x->at ? x->at + b * x->step[0] : NULL, {x->step[1]}};
}

INLINE int hidden(const Sight *sight, long key) {
    return sight->visible.at && !index_at(&sight->visible, key);
}

INLINE int sees(const Sight *sight, long query, long key) {
    return key >= sight->start.of[query] && key < sight->stop.of[query] && !hidden(sight, key);
}

// In 32 bits, so that the compiler makes vectors of loops over a block.
#define LESSER(a, b) ((a) < (b) ? (a) : (b))
#define GREATER(a, b) ((a) > (b) ? (a) : (b))

// Finds what `count` queries from the `first` see, among `keys`. Spare lanes repeat the last query.
INLINE void aim(Head *head, Sight *sight, const Job *job, long b, long first, long count,
                long keys) {
    const Array starts = integers_of(&job->array[STARTS], b);
    const Array stops = integers_of(&job->array[STOPS], b);
    head->sight = sight;
    sight->visible = integers_of(&job->array[VISIBLE], b);
    int32_t *start = sight->start.of, *stop = sight->stop.of;
    const int32_t last = count - 1, reach = head->causal ? head->position + 1 : keys, end = keys;
    for (int i = 0; i < BLOCK; i++) {
        start[i] = head->origin;
        stop[i] = LESSER(reach + LESSER(i, last), end);
    }
    for (long i = 0; starts.at && stops.at && i < BLOCK; i++) {
        start[i] = max(index_at(&starts, first + min(i, last)), head->origin);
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

INLINE const uint32_t *seed_of(const Job *job, long b, long h) {
    const Array *seeds = &job->array[SEEDS];
    return seeds->at ? (void *)(seeds->at + b * seeds->step[0] + h * seeds->step[1]) : NULL;
}

// The factor of each lane's query of the block, and key.
INLINE Floats dropout_factors(Head head, Words queries, Words keys) {
    queries += (uint32_t)(*head.seed + head.position);
    const Mask hash = (Mask)(mix(mix(queries) + keys * 0x9E3779B9) >> 8);
    return (Floats)((Mask)splat(head.kept) & (hash >= head.drop_under));
}

// Zeroes the dropped entries of `count` keys, and scales the rest.
INLINE void drop(Head head, Line *x, long key, int count) {
    if (__builtin_expect(head.seed == NULL, 1)) return;
    CELLS(i, j, count) {
        const Words queries = (Words)lane_numbers() + (uint32_t)(j * LANES);
        x[i].at[j] *= dropout_factors(head, queries, (Words){0} + (uint32_t)(key + i));
    }
}

// Fills `scores` from the queries, and returns each one's largest. Or fills `d_probs` with dP, from
// the output's gradient. Each is a chain over features.
INLINE Line score(Head head, Operand x, int d_probs) {
    const long stride = head.line_stride, words = words_for(x.depth, head.mode);
    const Sight *sight = head.sight;
    const float *a = d_probs ? head.left_values : head.left_keys;
    Line top, tile[TILE_ROWS], *out = d_probs ? head.d_probs : head.scores;
    QUERIES(j) top.at[j] = splat(-FLT_MAX);
    pack_b_panels(head.queries, 0, x, head.mode);
    for (long key = head.from; key < head.to; key += TILE_ROWS) {
        Line *lines = out + key - head.from;
        CELLS(i, j, TILE_ROWS) tile[i].at[j] = splat(0);
        if (head.uncached) ask_for(lines + SOON, 4 * TILE);
        for (long k = 0; k < (IN_RUNS ? words : 1); k += LANES) {
            const float *run = a + key * stride + k * TILE_ROWS;
            Panels panels = {run, head.queries + k * BLOCK, TILE_ROWS, run_of(stride), 1};
            if (IN_RUNS && head.uncached) ask_for(run + SOON * stride, 4 * LANES * TILE_ROWS);
            micro_kernel(tile, tile, &panels, min(run_of(stride), words - k), head.mode);
        }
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

// Turns the sinks into their e. Not inlined, so that attention without sinks keeps its registers.
static __attribute__((noinline)) void exponentiate_sinks(Line *sinks, Line top, float scale) {
    Floats x[FEW][TILE_VECTORS];
    CELLS(i, j, FEW) x[i][j] = (sinks->at[j] - top.at[j]) * scale;
    exp_together(*x, SOFTMAX_FLOOR);
    QUERIES(j) sinks->at[j] = x[0][j];
}

// Turns scores into e = exp((score - top) * scale), and returns 1 / their sum in key order. With
// `dots`, also takes the chain of e times the d_probs. Without, leaves e dropped and as words.
INLINE Line exponentiate(Head head, Line top, Line *dots) {
    Line sum = {0}, e[FEW], *scores = head.scores;
    if (head.sinks) {
        QUERIES(j) top.at[j] = maximum(head.sinks->at[j], top.at[j]);
        exponentiate_sinks(head.sinks, top, head.scale);
    }
    for (long key = 0; key < round_up(head.to - head.from, TILE_ROWS); key += FEW) {
        Floats x[FEW][TILE_VECTORS];
        CELLS(i, j, FEW) x[i][j] = (scores[key + i].at[j] - top.at[j]) * head.scale;
        exp_together(*x, SOFTMAX_FLOOR);
        CELLS(i, j, FEW) {
            e[i].at[j] = x[i][j];
            sum.at[j] += x[i][j];
        }
        if (dots) {
            if (head.uncached) ask_for(scores + key + SOON, sizeof e);
            if (head.uncached) ask_for(head.d_probs + key + SOON, sizeof e);
            CELLS(i, j, FEW) dots->at[j] = fmadd(x[i][j], head.d_probs[key + i].at[j], dots->at[j]);
        } else {
            drop(head, e, head.from + key, FEW);
        }
        put_words(scores, key, e, dots ? AS_IS : head.mode);
    }
    QUERIES(j) {
        if (head.sinks) sum.at[j] += head.sinks->at[j];
        Mask any = head.sight->start.at[j] < head.sight->stop.at[j]; // else it gives zeros
        sum.at[j] = (Floats)((Mask)(1 / sum.at[j]) & any);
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

// Continues two tiles of chains of which only the first vectors matter, as one tile. A head of 80
// features would otherwise cost as much as one of 96.
INLINE void narrow_tiles(Line *tile, const Panels p[2], long words, Mode mode) {
    for (long k = 0; k < words; k++) {
        UNROLLED(i, p->rows) UNROLLED(n, 2) {
            const float *a = p[n].a + i * p[n].row_step + k * p[n].k_step;
            tile[i].at[n] = chain_step(a, ((const Line *)p[n].b)[k].at[0], tile[i].at[n], mode);
        }
    }
}

INLINE int is_narrow(long features, long panel) {
    return LANES == 16 && features > panel * BLOCK && features <= panel * BLOCK + LANES;
}

// A non-finite right factor shows in every row of a tile, so the first row speaks for all.
INLINE int is_finite(Line row) {
    UNROLLED(j, TILE_VECTORS - 1) row.at[0] += row.at[j + 1];
    return all_finite(row.at[0]);
}

// One step of a line of chains, without the terms that aren't seen. A pair has a second term.
INLINE void step_if_seen(Line *sum, const float *a, const float *b, int first, int second,
                         Mode mode) {
    const uint32_t high = first ? 0xFFFF0000 : 0;
    const uint32_t low = (paired(mode) ? second : first) ? 0xFFFF : 0;
    const uint32_t word = *(const uint32_t *)a & (high | low);
    QUERIES(j) {
        const Floats right = (Floats)((Words)((const Line *)b)->at[j] & (high | low));
        sum->at[j] = chain_step((const float *)&word, right, sum->at[j], mode);
    }
}

// One panel of `sum_over_keys`, a query at a time.
static __attribute__((noinline)) void sum_over_seen_keys(Head head, Line *sums, long queries,
                                                         const float *a, const float *b) {
    memset(sums, 0, queries * sizeof(Line));
    for (long key = head.from; key < head.to; key += 1 + paired(head.mode)) {
        for (long i = 0; i < queries; i++) {
            const int first = sees(head.sight, i, key), second = sees(head.sight, i, key + 1);
            step_if_seen(sums + i, a + i, b, first, second, head.mode);
        }
        a += BLOCK;
        b += BLOCK;
    }
}

// out[query][:] = the chain over keys of words[key][query] * the packed right operand.
INLINE void sum_over_keys(Head head, Operand out, const Line *words, const float *scales,
                          int masked_are_zero) {
    const int rows = BLOCK % TILE_ROWS ? 4 : TILE_ROWS;
    const float *a = (float *)words, *b = head.right + words_for(head.from, head.mode) * BLOCK;
    Line sums[BLOCK], tile[TILE_ROWS];
    for (long panel = 0; panel * BLOCK < out.depth; panel++, b += head.key_stride) {
        const int tiles = is_narrow(out.depth, panel) ? 2 : 1;
        int exact = masked_are_zero;
        for (long row = 0; row < out.width; row += tiles * rows) {
            long to = head.causal ? min(head.to, head.position + row + tiles * rows) : head.to;
            long count = words_for(to - head.from, head.mode);
            Panels p[] = {{a + row, b, rows, 1, BLOCK}, {a + row + rows, b, rows, 1, BLOCK}};
            if (tiles == 2) {
                CELLS(i, j, rows) tile[i].at[j] = splat(0);
                narrow_tiles(tile, p, count, head.mode);
                UNROLLED(i, rows) UNROLLED(n, 2) sums[row + n * rows + i].at[0] = tile[i].at[n];
            } else {
                micro_kernel(tile, NULL, p, count, head.mode);
                CELLS(i, j, rows) sums[row + i].at[j] = tile[i].at[j];
            }
            exact &= is_finite(tile[0]);
        }
        if (__builtin_expect(!exact, 0)) sum_over_seen_keys(head, sums, out.width, a, b);
        put_lines(out, panel, sums, scales);
    }
}

// `continue_tile` for d_keys (n = 0) or d_values (1), a key at a time.
static __attribute__((noinline)) void continue_seen(Head head, const Kept *band, long blocks,
                                                    long key, long panel, int n) {
    const int pairs = paired(head.mode);
    Line *sums = (n ? head.d_values : head.d_keys) + panel * head.lines + key;
    if (key >= head.begun) memset(sums, 0, TILE_ROWS * sizeof(Line));
    for (const Kept *x = band; x < band + blocks; x++) {
        if (key < x->from || key >= x->to) continue;
        const float *a = (float *)(x->left[n] + key - x->from) + pairs * n * LANES;
        const float *b = x->right[n] + panel * head.query_stride;
        for (long query = 0; query < x->count; query += 1 + pairs, a++, b += BLOCK) {
            for (long i = 0; i < TILE_ROWS; i++) {
                const int first = sees(&x->sight, query, key + i);
                const int second = query + 1 < x->count && sees(&x->sight, query + 1, key + i);
                step_if_seen(sums + i, a + i * BLOCK, b, first, second, head.mode);
            }
        }
    }
}

// Continues a tile of d_keys (n = 0), of d_values (1), or the first vectors of both (2), through
// the blocks that see its keys.
INLINE void continue_tile(Head head, const Kept *band, long blocks, long key, long panel, int n) {
    const long at = panel * head.lines + key;
    Line tile[TILE_ROWS], *const sums[] = {head.d_keys + at, head.d_values + at};
#define SUM(i, j) (n < 2 ? sums[n] + i : sums[j] + i)->at[n < 2 ? j : 0]
    if (head.uncached) CELLS(i, j, TILE_ROWS) prefetch(&SUM(SOON + i, j));
    CELLS(i, j, TILE_ROWS) tile[i].at[j] = splat(0);
    if (key < head.begun) CELLS(i, j, TILE_ROWS) tile[i].at[j] = SUM(i, j);
    int masked_are_zero = 1;
    for (const Kept *x = band; x < band + blocks; x++) {
        if (key < x->from || key >= x->to) continue;
        masked_are_zero &= x->masked_are_zero;
        const long blind = head.causal ? max(key - x->position, 0) >> paired(head.mode) : 0;
        const long count = words_for(x->count, head.mode) - blind;
        Panels p[2];
        UNROLLED(k, 2) {
            const float *a = (float *)(x->left[k] + key - x->from) + blind;
            const float *b = x->right[k] + panel * head.query_stride + blind * BLOCK;
            if (head.uncached && !panel && (k == n || n == 2) && (k || !paired(head.mode)))
                ask_for(a + SOON * BLOCK, 4 * TILE);
            p[k] = (Panels){a + (paired(head.mode) ? k * LANES : 0), b, TILE_ROWS, BLOCK, 1};
        }
        if (n < 2) micro_kernel(tile, tile, p + n, count, head.mode);
        else narrow_tiles(tile, p, count, head.mode);
    }
    if (__builtin_expect(masked_are_zero && is_finite(tile[0]), 1)) {
        CELLS(i, j, TILE_ROWS) SUM(i, j) = tile[i].at[j];
    } else {
        UNROLLED(k, 2) if (k == n || n == 2) continue_seen(head, band, blocks, key, panel, k);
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

// The chains over a band's queries of dS * q, and of P * dout. A pass for each block would move
// d_keys and d_values, which are the largest buffers, through the caches as many times.
INLINE void sum_over_queries(Head *head, const Kept *band, long blocks) {
    long from = band->from, to = 0;
    for (const Kept *x = band; x < band + blocks; x++) {
        from = min(from, x->from);
        to = max(to, x->to);
    }
    skip_keys(head, from);
    for (long key = from; key < to; key += TILE_ROWS) {
        for (long panel = 0; panel < head->panels; panel++) {
            if (is_narrow(head->features[0], panel) && is_narrow(head->features[1], panel)) {
                continue_tile(*head, band, blocks, key, panel, 2);
                continue;
            }
            UNROLLED(n, 2) {
                if (panel * BLOCK < head->features[n])
                    continue_tile(*head, band, blocks, key, panel, n);
            }
        }
    }
    head->begun = max(head->begun, round_up(to, TILE_ROWS));
}

// Writes dq, and keeps P and dS = P * (dP - sum(P * dP)) * scale in place of the scores.
INLINE void backward_block(Head head, Kept *kept, Operand dq, Operand q, Operand d_out) {
    const Mode mode = head.mode;
    head.scores = kept->left[1];
    if (!paired(mode)) head.d_probs = kept->left[0];
    Line top = score(head, q, 0);
    Line mean = {0}, p[FEW], ds[FEW];
    score(head, d_out, 1);
    Line inverse = exponentiate(head, top, &mean);
    QUERIES(j) mean.at[j] *= inverse.at[j];
    if (head.sinks)
        QUERIES(j) head.sinks->at[j] = head.sinks->at[j] * inverse.at[j] * mean.at[j] * -head.scale;
    for (long at = 0; at < round_up(head.to - head.from, TILE_ROWS); at += FEW) {
        CELLS(i, j, FEW) p[i].at[j] = head.scores[at + i].at[j] * inverse.at[j];
        CELLS(i, j, FEW)
            ds[i].at[j] = p[i].at[j] * (head.d_probs[at + i].at[j] - mean.at[j]) * head.scale;
        drop(head, p, head.from + at, FEW);
        put_words(head.d_probs, at, ds, mode);
        if (!paired(mode)) put_words(head.scores, at, p, mode);
        UNROLLED(i, FEW * paired(mode)) {
            head.scores[at + i].at[0] = pair_along(ds[i].at[0], ds[i].at[1]);
            head.scores[at + i].at[1] = pair_along(p[i].at[0], p[i].at[1]);
        }
    }
    pack_b_panels(kept->right[0], head.query_stride, transposed(q), mode);
    pack_b_panels(kept->right[1], head.query_stride, transposed(d_out), mode);
    kept->position = head.position;
    kept->count = q.width;
    kept->from = head.from;
    kept->to = head.to;
    kept->masked_are_zero = is_finite(mean);
    sum_over_keys(head, dq, head.d_probs, NULL, kept->masked_are_zero);
}
