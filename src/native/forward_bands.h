// A band of keys and values, as attention's forward pass in integers reads it: centred and
// quantized for the queries that see all of it, and in bfloat16 for the others.
#pragma once
#include "bands.h"
#include "panels.h"

// The parts of a quantized band, which lie end to end. Index 0 is for keys, and 1 for values.
typedef struct {
    float *keys, *values, *sizes, *centres[2];
} Band;

// One head's keys and values. Bands are made ready when a query first needs them.
typedef struct {
    Operand of[2]; // up to the last key that is seen
    long pitch[2], token_words, band_words;
    // The band that begins with key j has slot j / BAND_TOKENS - first_slot. Its stamp is j + 1 once
    // it is there, or minus that if its values aren't finite.
    float *slots;
    int32_t *stamps;
    long first_slot, slot_words;
    float *plain[2];  // one band in bfloat16, a row for each token,
    long plain_first; // and its first key, or -1
    float *spare, *rows, *room;
} Bands;

INLINE Band band_at(const Bands *bands, uintptr_t *at) {
    Band band;
    band.keys = carve(at, BAND_TOKENS * bands->token_words);
    band.values = carve(at, bands->pitch[1] * BAND_WORDS);
    band.sizes = carve(at, BAND_TOKENS);
    UNROLLED(n, 2) band.centres[n] = carve(at, bands->pitch[n]);
    return band;
}

// Rows are a cache line longer than they need be, so that they fall in different sets.
INLINE long plain_stride(const Bands *bands, int n) { return bands->pitch[n] + 16; }

INLINE uintptr_t lay_out_bands(Bands *bands, uintptr_t at) {
    bands->spare = carve(&at, bands->band_words);
    bands->rows = carve(&at, BAND_TOKENS * max(bands->pitch[0], bands->pitch[1]) / 2);
    bands->room = carve(&at, INT8_ROOM);
    UNROLLED(n, 2) bands->plain[n] = carve(&at, (BAND_TOKENS + TILE_ROWS) * plain_stride(bands, n));
    return at;
}

INLINE Row token_of(Operand x, long token) {
    return (Row){x.at + token * x.line_step, x.depth, x.half};
}

// Finds the mean of the band of keys (n = 0) or of values (1), and returns what is left of them.
static Operand centre_band(const Bands *bands, int n, long first, float *centre) {
    const Operand x = bands->of[n];
    const Operand rest = {(char *)bands->rows, BAND_TOKENS, x.depth, 2 * bands->pitch[n], 2, 1};
    memset(centre, 0, 4 * bands->pitch[n]);
    for (long t = 0; t < BAND_TOKENS; t++) {
        const Row row = token_of(x, first + t);
        VECTORS(i, x.depth) {
            prefetch(columns(row, i, 0).at + SOON * x.line_step);
            *(Floats *)(centre + i) += words_along(row, i, BF16);
        }
    }
    VECTORS(i, x.depth) {
        const Floats mean = to_bf16(*(Floats *)(centre + i) * (1.0f / BAND_TOKENS));
        *(Floats *)(centre + i) = mean;
        for (long t = 0; t < BAND_TOKENS; t++)
            store(token_of(rest, t), i, words_along(token_of(x, first + t), i, BF16) - mean);
    }
    return rest;
}

// The largest magnitude of each of LANES tokens.
INLINE Floats sizes_of(Operand x, long first) {
    Floats tops[LANES];
    UNROLLED(t, LANES) {
        Words top = {0};
        VECTORS(i, x.depth) top = wider(top, (Words)absolute(load(token_of(x, first + t), i)));
        tops[t] = (Floats)top;
    }
    transpose(tops);
    UNROLLED(t, LANES) tops[0] = (Floats)wider((Words)tops[0], (Words)tops[t]);
    return tops[0];
}

// Quantizes a band into `spare`, each value over its own size. Returns whether those are finite.
static int quantize_band(const Bands *bands, long first) {
    const Band band = band_at(bands, &(uintptr_t){(uintptr_t)bands->spare});
    const Operand keys = centre_band(bands, 0, first, band.centres[0]);
    pack_slice(band.keys, INT8_ROWS * bands->token_words, keys, 0, INT8, bands->room);
    const Row mean = {(char *)band.centres[0], keys.depth}; // becomes the words of a chain
    VECTORS(k, words_for(mean.size, mode_of(1)))
        *(Floats *)(band.centres[0] + k) = words_along(mean, k << paired(mode_of(1)), mode_of(1));
    const Operand x = centre_band(bands, 1, first, band.centres[1]);
    Floats factors[BAND_TOKENS / LANES], values[BAND_TOKENS];
    VECTORS(t, BAND_TOKENS) {
        const Floats sizes = *(Floats *)(band.sizes + t) = sizes_of(x, t);
        if (!all_finite(sizes)) return 0;
        factors[t / LANES] = 1 / maximum(sizes, splat(0x1p-64f));
    }
    VECTORS(i, x.depth) {
        for (long t = 0; t < BAND_TOKENS; t++)
            values[t] = load(token_of(x, t), i) * factors[t / LANES][t % LANES];
        quantize_lanes(band.values, i, values, (Words)splat(1), BAND_TOKENS, 0);
    }
    return 1;
}

// Finds the quantized band that begins with key `first`. Returns whether it can be used.
// Threads may share a slot. They copy the same band to it, and stamp it afterwards.
static int find_band(const Bands *bands, long first, Band *band) {
    const long slot = first / BAND_TOKENS - bands->first_slot;
    float *const at = bands->slots + slot * bands->slot_words;
    int32_t stamp = __atomic_load_n(bands->stamps + slot, __ATOMIC_ACQUIRE);
    if (stamp != first + 1 && stamp != -(first + 1)) {
        stamp = quantize_band(bands, first) ? first + 1 : -(first + 1);
        memcpy(at, bands->spare, 4 * bands->band_words);
        __atomic_store_n(bands->stamps + slot, stamp, __ATOMIC_RELEASE);
    }
    *band = band_at(bands, &(uintptr_t){(uintptr_t)at});
    return stamp > 0;
}

// Puts a band in `plain`. A value that isn't finite becomes zeros, and its key NaN, which reaches
// only the queries that see it.
static void copy_band(Bands *bands, long first) {
    if (bands->plain_first == first) return;
    bands->plain_first = first;
    Operand keys = bands->of[0];
    keys.at += first * keys.line_step;
    keys.width = min(BAND_TOKENS, keys.width - first);
    const long stride = plain_stride(bands, 0);
    pack_lines(bands->plain[0], stride, keys, mode_of(1));
    memset(bands->plain[0] + keys.width * stride, 0, 4 * TILE_ROWS * stride);
    for (long t = 0; t < keys.width; t++) {
        const Row row = token_of(bands->of[1], first + t);
        Floats *const to = (Floats *)(bands->plain[1] + t * plain_stride(bands, 1));
        Words top = {0};
        VECTORS(i, row.size) {
            prefetch(columns(row, i, 0).at + BAND * bands->of[1].line_step);
            to[i / LANES] = words_along(row, i, BF16);
            top = wider(top, (Words)absolute(to[i / LANES]));
        }
        to[ceil_div(row.size, LANES)] = splat(0); // a tile may reach past the last feature
        if (all_finite((Floats)top)) continue;
        memset(to, 0, 4 * bands->pitch[1]);
        bands->plain[0][t * stride] = NAN;
    }
}
