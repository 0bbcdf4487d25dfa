// Attention's forward pass with both products in integers.
// arithmetic/int8_attention.py states the order.
//
// Documents are taken one at a time, and bands are counted from a document's start. A query goes
// through its bands once, and scales its sums down whenever its top score rises. Keys and values
// have their own scales, so nothing that a query doesn't see can move its result.
#pragma once
#include "attention_step.h"
#include "bands.h"
#include "panels.h"

// A block of queries, and their softmax so far.
typedef struct {
    Head head;
    Sight sight;
    Line top, total;
    float *queries;
    Line *sums; // a line for each feature
} Attending;

// One document of a sequence, with one head's keys and values.
typedef struct {
    long b, origin, offset; // its sequence, its first key, and the position of the call's query 0
    long first, last;       // its queries are from the first up to the last
    long from, to;          // they see only these keys. `from` begins a band.
    long features[2], pitch, token_words;
    float *keys, *values, *sizes, *room;
    Attending block[BAND_TOKENS / BLOCK]; // these share each band while it is in the cache
} Document;

INLINE uintptr_t lay_out_document(Document *doc, uintptr_t at) {
    const long bands = ceil_div(doc->to - doc->from, BAND_TOKENS);
    doc->keys = carve(&at, bands * BAND_TOKENS * doc->token_words);
    doc->values = carve(&at, bands * doc->pitch * BAND_WORDS);
    doc->sizes = carve(&at, bands * BAND_TOKENS);
    doc->room = carve(&at, INT8_ROOM);
    for (Attending *x = doc->block; x < doc->block + BAND_TOKENS / BLOCK; x++) {
        x->queries = carve(&at, BLOCK * doc->token_words);
        x->sums = carve(&at, doc->pitch * BLOCK);
    }
    return at;
}

INLINE Row token_of(Operand x, long token, int is_there) {
    return (Row){x.at + token * x.line_step, is_there ? x.depth : 0, x.half};
}

// The largest magnitude of each of LANES tokens.
INLINE Floats sizes_of(Operand x, long first) {
    Floats tops[LANES];
    UNROLLED(t, LANES) {
        const Row row = token_of(x, first + t, first + t < x.width);
        Words top = {0};
        VECTORS(i, row.size) {
            prefetch(columns(row, i, 0).at + SOON * x.line_step);
            top = wider(top, (Words)absolute(words_along(row, i, BF16)));
        }
        tops[t] = (Floats)top;
    }
    transpose(tops);
    UNROLLED(t, LANES) tops[0] = (Floats)wider((Words)tops[0], (Words)tops[t]);
    return tops[0];
}

// Quantizes a band of values, each over its own size. One that isn't finite becomes zeros, and
// its key's scale NaN, which reaches only the queries that see it.
static void pack_values(const Document *doc, long first, Operand x) {
    const long count = round_up(x.width, SKIPPED);
    float *const sizes = doc->sizes + first, factors[BAND_TOKENS];
    VECTORS(t, count) *(Floats *)(sizes + t) = sizes_of(x, t);
    for (long t = 0; t < count; t++) {
        factors[t] = t < x.width ? 1 / GREATER(sizes[t], 0x1p-64f) : 0;
        if (sizes[t] <= FLT_MAX) continue;
        sizes[t] = factors[t] = 0;
        doc->keys[(first + t - t % INT8_ROWS) * doc->token_words + t % INT8_ROWS] = NAN;
    }
    VECTORS(i, x.depth) {
        Floats values[BAND_TOKENS];
        for (long t = 0; t < count; t++)
            values[t] = factors[t] ? words_along(token_of(x, t, 1), i, BF16) * factors[t] : splat(0);
        float *to = doc->values + first / BAND_TOKENS * doc->pitch * BAND_WORDS;
        quantize_lanes(to, i, values, (Words)splat(1), count, 0);
    }
}

static void pack_document(const Document *doc, const Job *job, long key_head) {
    const Operand keys = positions(&job->array[KEY], doc->b, key_head, doc->from, doc->to - doc->from);
    pack_slice(doc->keys, INT8_ROWS * doc->token_words, keys, 0, INT8, doc->room);
    for (long at = doc->from; at < doc->to; at += BAND_TOKENS) {
        const long count = min(BAND_TOKENS, doc->to - at);
        pack_values(doc, at - doc->from, positions(&job->array[VALUE], doc->b, key_head, at, count));
    }
}

// Raises each query's top to that of some scores, and scales its sums down to match.
INLINE void raise_top(Attending *x, const Line *scores, long count, long features) {
    Line tops[2] = {x->top, x->top};
    for (long key = 0; key < count; key += 2)
        CELLS(i, j, 2) tops[i].at[j] = maximum(scores[key + i].at[j], tops[i].at[j]);
    QUERIES(j) {
        const Floats top = maximum(tops[0].at[j], tops[1].at[j]), old = x->top.at[j];
        if (all_finite((Floats)(top > old))) continue; // a true lane is NaN
        const Floats factor = rough_exp2((old - top) * x->head.scale);
        for (long i = 0; i < features; i++) x->sums[i].at[j] *= factor;
        x->total.at[j] *= factor;
        x->top.at[j] = top;
    }
}

// Takes a block of queries through the band that begins with key `first`.
static void attend_band(const Document *doc, Attending *x, long first) {
    static const Line zeros;
    const long to = end_of_sight(&x->head, first), from = start_of_sight(&x->head, first);
    if (from >= to) return;
    const long at = first - doc->from;
    Line scores[BAND_TOKENS + TILE_ROWS], panel[BAND_WORDS];
    sum_over_features(scores + from, &zeros, doc->keys + (at + from) * doc->token_words,
                      doc->token_words, x->queries, to - from, doc->features[0], NULL);
    for (long key = from; key < to; key += TILE_ROWS)
        if (!in_full_sight(&x->sight, first + key))
            hide(scores + key, &x->sight, first + key, x->head.to, -INFINITY);
    raise_top(x, scores + from, to - from, doc->features[1]);

    const float *sizes = doc->sizes + at, scale = x->head.scale;
    const Line top = x->top;
    Line total = x->total;
    Floats p[TILE_VECTORS][BAND_TOKENS];
    Words largest[TILE_VECTORS] = {0};
    QUERIES(j) memset(p[j], 0, from * sizeof(Floats));
    for (long key = from; key < to; key += 2) {
        Line pair[2];
        CELLS(i, j, 2) {
            const Floats e = rough_exp2((scores[key + i].at[j] - top.at[j]) * scale);
            total.at[j] += e;
            pair[i].at[j] = e * sizes[key + i];
        }
        drop(x->head, pair, first + key, 2);
        CELLS(i, j, 2) p[j][key + i] = pair[i].at[j];
        QUERIES(j) largest[j] = wider(largest[j], larger(pair[0].at[j], pair[1].at[j]));
    }
    x->total = total;
    QUERIES(j) quantize_lanes(panel, j * LANES, p[j], largest[j], to, 1);
    add_block(x->sums, NULL, doc->values + at / BAND_TOKENS * doc->pitch * BAND_WORDS, BAND_STRIDE,
              (float *)panel, doc->features[1], int8_words(to), NULL);
}

// Begins a block of `count` queries from the `first`, which are at so many `places` of the row.
static void begin_block(const Document *doc, Attending *x, const Job *job, long h, long first,
                        long count, long places) {
    x->head = (Head){
        .causal = job->integer[CAUSAL],
        .scale = job->real[0] * 1.442695f,
        .kept = job->real[1],
        .drop_under = job->integer[DROP_UNDER],
        .seed = seed_of(job, doc->b, h),
        .position = doc->offset + first,
        .origin = doc->origin,
    };
    aim(&x->head, &x->sight, job, doc->b, first, places, doc->to);
    const Operand q = positions(&job->array[QUERY], doc->b, h, first, count);
    pack_slice(x->queries, BLOCK * doc->token_words, q, 1, INT8, doc->room);
    memset(x->sums, 0, doc->pitch * sizeof(Line));
    Line sinks;
    QUERIES(j) sinks.at[j] = splat(-INFINITY);
    if (job->array[SINKS].at) move_lanes(&sinks, &job->array[SINKS], doc->b, h, first, count, 0);
    QUERIES(j) {
        x->top.at[j] = maximum(sinks.at[j], splat(-FLT_MAX));
        x->total.at[j] = rough_exp2((sinks.at[j] - x->top.at[j]) * x->head.scale);
    }
}

static void end_block(Attending *x, Operand out) {
    QUERIES(j) {
        const Mask any = x->sight.start.at[j] < x->sight.stop.at[j];
        const Floats inverse = 1 / x->total.at[j];
        for (long i = 0; i < out.depth; i++)
            x->sums[i].at[j] = (Floats)((Mask)(x->sums[i].at[j] * inverse) & any);
    }
    put_transposed(out, x->sums, 1);
}

// Attends `count` of a head's queries, from the `first`, or else so many `heads` of that one query.
static void attend_queries(Document *doc, const Job *job, long h, long first, long count,
                           int heads) {
    const long blocks = ceil_div(count, BLOCK);
    long from = doc->to, to = doc->from;
    for (long i = 0; i < blocks; i++) {
        const long own = min(BLOCK, count - i * BLOCK);
        begin_block(doc, doc->block + i, job, h, first + i * BLOCK, own, heads ? 1 : own);
        from = min(from, doc->block[i].head.from);
        to = max(to, doc->block[i].head.to);
    }
    from = doc->from + max(from - doc->from, 0) / BAND_TOKENS * BAND_TOKENS;
    for (long band = from; band < to; band += BAND_TOKENS)
        for (long i = 0; i < blocks; i++) attend_band(doc, doc->block + i, band);
    for (long i = 0; i < blocks; i++) {
        const long at = i * BLOCK, own = min(BLOCK, count - at);
        end_block(doc->block + i, positions(&job->array[OUT], doc->b, h, first + at, own));
    }
}

// The key at which a query's document begins.
INLINE long origin_of(const Document *doc, const Job *job, long query) {
    const Array given = integers_of(&job->array[POSITIONS], doc->b);
    return given.at ? max(doc->offset + query - max(index_at(&given, query), 0), 0) : 0;
}

// Finds the document that begins with its `first` query. In decoding, few of the keys are its own.
static void find_document(Document *doc, const Job *job) {
    const Array starts = integers_of(&job->array[STARTS], doc->b);
    const Array stops = integers_of(&job->array[STOPS], doc->b);
    const int has_spans = starts.at && stops.at;
    long from = SIZE('S'), to = 0, t = doc->first;
    doc->origin = origin_of(doc, job, t);
    for (; t < SIZE('T') && origin_of(doc, job, t) == doc->origin; t++) {
        const long reach = job->integer[CAUSAL] ? doc->offset + t + 1 : SIZE('S');
        from = min(from, has_spans ? index_at(&starts, t) : 0);
        to = max(to, has_spans ? min(index_at(&stops, t), reach) : reach);
    }
    doc->last = t;
    doc->from = doc->origin + max(from - doc->origin, 0) / BAND_TOKENS * BAND_TOKENS;
    doc->from = min(doc->from, to);
    doc->to = to;
}

static int attend_document(Document *doc, const Job *job, int is_step) {
    const long group = job->integer[GROUP];
    const long first_head = job->integer[FIRST_HEAD] + job->start['H' - 'A'];
    void *memory = scratch(lay_out_document(doc, 0));
    if (!memory) return -1;
    lay_out_document(doc, (uintptr_t)memory);
    for (long h = 0, heads = 1; h < SIZE('H'); h += heads) {
        const long nth = (first_head + h) % group;
        if (h == 0 || nth == 0) pack_document(doc, job, (first_head + h) / group);
        if (is_step) heads = min(min(group - nth, SIZE('H') - h), BLOCK);
        for (long t = doc->first; t < doc->last; t += BAND_TOKENS)
            attend_queries(doc, job, h, t, is_step ? heads : min(BAND_TOKENS, doc->last - t), is_step);
    }
    return 0;
}

static int attention_int8(const Job *given) {
    Array arrays[POSITIONS + 1];
    Job own = *given, *const job = &own;
    own.array = memcpy(arrays, given->array, sizeof arrays);
    // With one new token, a block's lanes are the heads that share its keys.
    const int by_head[] = {OUT, QUERY, SINKS};
    if (is_step(job)) UNROLLED(i, 3) arrays[by_head[i]].step[1] = arrays[by_head[i]].step[2];
    Document doc = {
        .features = {SIZE('D'), SIZE('E')},
        .pitch = round_up(SIZE('E'), max(INT8_ROWS, 16)),
        .token_words = int8_words(SIZE('D')),
    };
    for (doc.b = 0; doc.b < SIZE('B'); doc.b++) {
        doc.offset = arrays[OFFSETS].at ? index_at(&arrays[OFFSETS], doc.b) : 0;
        for (doc.first = 0; doc.first < SIZE('T'); doc.first = doc.last) {
            find_document(&doc, job);
            if (attend_document(&doc, job, is_step(job))) return -1;
        }
    }
    return 0;
}
