// Attention's forward pass with most of both products in integers.
// arithmetic/int8_attention.py states the order.
//
// Documents are taken one at a time, and bands are counted from a document's start. A query goes
// through its bands once, and scales its sums down whenever its top score rises. It takes a band in
// integers only if it sees all of it, so nothing that a query doesn't see can move its result.
#pragma once
#include "attention_step.h"
#include "forward_bands.h"

// A block of queries, and their softmax so far.
typedef struct {
    Head head;
    Sight sight;
    Line top, total;
    Operand given;
    float *queries, *integers; // a panel in bfloat16, and one that is made when a band needs it
    int has_integers;
    Line *sums; // a line for each feature
} Attending;

// One document of a sequence, with one head's keys and values.
typedef struct {
    long b, origin, offset; // its sequence, its first key, and the position of the call's query 0
    long first, last;       // its queries are from the first up to the last
    long from, to;          // they see only these keys. `from` begins a band.
    long features[2];
    Bands bands;
    Attending block[BAND_TOKENS / BLOCK]; // these share each band while it is in the cache
} Document;

// Some of a block's queries. A true lane has all of its bits set.
typedef struct {
    Mask at[TILE_VECTORS];
} Lanes;

INLINE long own_slots(const Document *doc, const Job *job) {
    return job->array[KEPT_BANDS].at ? 0 : (doc->to - doc->from) / BAND_TOKENS;
}

INLINE uintptr_t lay_out_document(Document *doc, const Job *job, uintptr_t at) {
    Bands *const bands = &doc->bands;
    at = lay_out_bands(bands, at);
    bands->slots = carve(&at, own_slots(doc, job) * bands->band_words);
    bands->stamps = carve(&at, round_up(own_slots(doc, job), 16));
    for (Attending *x = doc->block; x < doc->block + BAND_TOKENS / BLOCK; x++) {
        x->queries = carve(&at, stride_for(doc->features[0], BLOCK));
        x->integers = carve(&at, BLOCK * bands->token_words);
        x->sums = carve(&at, (bands->pitch[1] + TILE_ROWS) * BLOCK);
    }
    return at;
}

static void begin_keys(Document *doc, const Job *job, long key_head) {
    Bands *const bands = &doc->bands;
    const Array *kept = &job->array[KEPT_BANDS], *stamps = &job->array[STAMPS];
    UNROLLED(n, 2) bands->of[n] = positions(&job->array[KEY + n], doc->b, key_head, 0, doc->to);
    bands->plain_first = -1;
    bands->first_slot = kept->at ? 0 : doc->from / BAND_TOKENS;
    bands->slot_words = kept->at ? kept->step[1] / 4 : bands->band_words;
    if (kept->at) {
        bands->slots = (float *)(kept->at + key_head * kept->step[0]);
        bands->stamps = (int32_t *)(stamps->at + key_head * stamps->step[0]);
    }
    memset(bands->stamps, 0, 4 * own_slots(doc, job));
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

// Hides some scores from all but the `chosen` queries.
INLINE void hide_from_others(Line *scores, long count, const Lanes *chosen) {
    for (long key = 0; key < count; key++) QUERIES(j) {
        const Mask others = ~chosen->at[j] & (Mask)splat(-INFINITY);
        scores[key].at[j] = (Floats)((chosen->at[j] & (Mask)scores[key].at[j]) | others);
    }
}

// Takes a block's queries, or only those `chosen`, through a band in integers.
static void attend_whole(const Document *doc, Attending *x, Band band, long first,
                         const Lanes *chosen) {
    const long words = doc->bands.token_words;
    if (!x->has_integers) pack_slice(x->integers, BLOCK * words, x->given, 1, INT8, doc->bands.room);
    x->has_integers = 1;
    Line scores[BAND_TOKENS], panel[BAND_WORDS], of_centre;
    Panels centre = {band.centres[0], x->queries, 1, 0, 1};
    micro_kernel(&of_centre, NULL, &centre, words_for(doc->features[0], mode_of(1)), mode_of(1));
    sum_over_features(scores, &of_centre, band.keys, words, x->integers, BAND_TOKENS,
                      doc->features[0], NULL);
    if (chosen) hide_from_others(scores, BAND_TOKENS, chosen);
    raise_top(x, scores, BAND_TOKENS, doc->features[1]);

    const float scale = x->head.scale;
    const Line top = x->top;
    Line sum = {0}, kept_sum = {0};
    Floats p[TILE_VECTORS][BAND_TOKENS];
    Words largest[TILE_VECTORS] = {0};
    for (long key = 0; key < BAND_TOKENS; key += 2) {
        Line e[2];
        CELLS(i, j, 2) {
            e[i].at[j] = rough_exp2((scores[key + i].at[j] - top.at[j]) * scale);
            sum.at[j] += e[i].at[j];
        }
        drop(x->head, e, first + key, 2);
        if (x->head.seed) CELLS(i, j, 2) kept_sum.at[j] += e[i].at[j];
        CELLS(i, j, 2) p[j][key + i] = e[i].at[j] *= band.sizes[key + i];
        QUERIES(j) largest[j] = wider(largest[j], larger(e[0].at[j], e[1].at[j]));
    }
    QUERIES(j) x->total.at[j] += sum.at[j];
    if (!x->head.seed) kept_sum = sum;
    Line *const sums = x->sums;
    for (long i = 0; i < doc->features[1]; i++)
        QUERIES(j) sums[i].at[j] = fmadd(splat(band.centres[1][i]), kept_sum.at[j], sums[i].at[j]);
    QUERIES(j) quantize_lanes(panel, j * LANES, p[j], largest[j], BAND_TOKENS, 1);
    add_block(sums, NULL, band.values, BAND_STRIDE, (float *)panel, doc->features[1],
              int8_words(BAND_TOKENS), NULL);
}

// The same in chains of FMAs, over what each query sees.
static __attribute__((noinline)) void attend_part(Document *doc, Attending *x, long first,
                                                  const Lanes *chosen) {
    const long from = max(x->head.from - first, 0) / TILE_ROWS * TILE_ROWS;
    const long count = min(x->head.to - first, BAND_TOKENS) - from;
    Bands *const bands = &doc->bands;
    copy_band(bands, first);
    first += from;
    Line scores[BAND_TOKENS + TILE_ROWS], tile[TILE_ROWS];
    for (long key = 0, stride = plain_stride(bands, 0); key < count; key += TILE_ROWS) {
        Panels p = {bands->plain[0] + (from + key) * stride, x->queries, TILE_ROWS, stride, 1};
        micro_kernel(tile, NULL, &p, words_for(doc->features[0], mode_of(1)), mode_of(1));
        CELLS(i, j, TILE_ROWS) scores[key + i].at[j] = tile[i].at[j];
        if (!in_full_sight(&x->sight, first + key))
            hide(scores + key, &x->sight, first + key, x->head.to, -INFINITY);
    }
    if (chosen) hide_from_others(scores, round_up(count, 2), chosen);
    raise_top(x, scores, count, doc->features[1]);

    const float scale = x->head.scale;
    const Line top = x->top;
    Line sum = {0};
    for (long key = 0; key < count; key++) {
        QUERIES(j) {
            scores[key].at[j] = rough_exp2((scores[key].at[j] - top.at[j]) * scale);
            sum.at[j] += scores[key].at[j];
        }
        drop(x->head, scores + key, first + key, 1);
    }
    QUERIES(j) x->total.at[j] += sum.at[j];
    for (long at = 0, stride = plain_stride(bands, 1); at < doc->features[1]; at += TILE_ROWS) {
        Panels p = {bands->plain[1] + from * stride + at, (float *)scores, TILE_ROWS, 1, stride};
        micro_kernel(tile, x->sums + at, &p, count, AS_IS);
        CELLS(i, j, TILE_ROWS) x->sums[at + i].at[j] = tile[i].at[j];
    }
}

// Takes a block of queries through the band that begins with key `first`. Those that see all of it,
// and the key after it, take it in integers.
static void attend_band(Document *doc, Attending *x, long first) {
    const Sight *sight = &x->sight;
    const int32_t start = first, next = first + BAND_TOKENS;
    if (max(x->head.from, start) >= min(x->head.to, next)) return;
    int any = x->head.from <= start && x->head.to > next;
    for (long key = start; any && sight->visible.at && key <= next; key++) any = !hidden(sight, key);
    Band band;
    if (!any || !find_band(&doc->bands, first, &band)) {
        attend_part(doc, x, first, NULL);
    } else if (sight->all_from <= start && sight->all_to > next) {
        attend_whole(doc, x, band, first, NULL);
    } else {
        Lanes chosen;
        QUERIES(j) chosen.at[j] = (sight->start.at[j] <= start) & (sight->stop.at[j] > next);
        attend_whole(doc, x, band, first, &chosen);
        QUERIES(j) chosen.at[j] = ~chosen.at[j];
        attend_part(doc, x, first, &chosen);
    }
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
    x->given = positions(&job->array[QUERY], doc->b, h, first, count);
    x->has_integers = 0;
    pack_b_panels(x->queries, 0, x->given, mode_of(1));
    memset(x->sums, 0, (doc->bands.pitch[1] + TILE_ROWS) * sizeof(Line));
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
    void *memory = scratch(lay_out_document(doc, job, 0));
    if (!memory) return -1;
    lay_out_document(doc, job, (uintptr_t)memory);
    for (long h = 0, heads = 1; h < SIZE('H'); h += heads) {
        const long nth = (first_head + h) % group;
        if (h == 0 || nth == 0) begin_keys(doc, job, (first_head + h) / group);
        if (is_step) heads = min(min(group - nth, SIZE('H') - h), BLOCK);
        for (long t = doc->first; t < doc->last; t += BAND_TOKENS)
            attend_queries(doc, job, h, t, is_step ? heads : min(BAND_TOKENS, doc->last - t), is_step);
    }
    return 0;
}

static int attention_int8(const Job *given) {
    Array arrays[STAMPS + 1];
    Job own = *given, *const job = &own;
    own.array = memcpy(arrays, given->array, sizeof arrays);
    // With one new token, a block's lanes are the heads that share its keys.
    const int by_head[] = {OUT, QUERY, SINKS};
    if (is_step(job)) UNROLLED(i, 3) arrays[by_head[i]].step[1] = arrays[by_head[i]].step[2];
    Document doc = {.features = {SIZE('D'), SIZE('E')}, .bands.token_words = int8_words(SIZE('D'))};
    UNROLLED(n, 2) doc.bands.pitch[n] = round_up(doc.features[n], 32);
    uintptr_t band_bytes = 0;
    band_at(&doc.bands, &band_bytes);
    doc.bands.band_words = band_bytes / 4;
    if (arrays[KEPT_BANDS].at && SIZE('W') < doc.bands.band_words) return -1;
    for (doc.b = 0; doc.b < SIZE('B'); doc.b++) {
        doc.offset = arrays[OFFSETS].at ? index_at(&arrays[OFFSETS], doc.b) : 0;
        for (doc.first = 0; doc.first < SIZE('T'); doc.first = doc.last) {
            find_document(&doc, job);
            if (attend_document(&doc, job, is_step(job))) return -1;
        }
    }
    return 0;
}
