// The difference between two versions of some 16-bit words, as a 4-bit code for each word.
//
// Codes 1 to 15 stand for differences of -7 to 7. Code 0 is an escape: the rest of that word's
// difference is in two more streams, of low and of high bytes. The codes are in whole groups, and
// a group's even words have their escapes before its odd ones.
#pragma once
#include "vector.h"

enum { CODE_GROUP = 64, UNCHANGED = 8, BIAS = 128 }; // the bias leaves most high bytes zero

// The arrays of both loops: the old words, the new ones, the codes, and the escapes' two streams.
#define TAKE_CODES                                                                                 \
    uint8_t *codes = (uint8_t *)job->array[2].at;                                                  \
    uint8_t *low = (uint8_t *)job->array[3].at, *high = (uint8_t *)job->array[4].at;               \
    const long count = BYTES(0) / 2, most = BYTES(3);                                              \
    if (BYTES(1) != BYTES(0) || BYTES(2) != round_up(count, CODE_GROUP) / 2 || BYTES(4) != most)   \
        return -1;                                                                                 \
    long escapes = 0

// A bit for each escape in a group, so that the loop over them mispredicts once a group.
INLINE uint64_t escapes_in(const uint8_t *codes) {
    uint64_t found = 0;
    UNROLLED(part, 4) {
        uint64_t x;
        memcpy(&x, codes + 8 * part, 8);
        x |= x >> 2;
        x = ~(x | x >> 1);
        UNROLLED(odd, 2) { // The product gathers a bit of each byte in its highest.
            const uint64_t gathered = (x >> 4 * odd & 0x0101010101010101) * 0x0102040810204080;
            found |= gathered >> 56 << (32 * odd + 8 * part);
        }
    }
    return found;
}

INLINE int word_of_escape(uint64_t found) {
    const int bit = __builtin_ctzll(found);
    return bit % 32 * 2 + bit / 32;
}

INLINE uint8_t code_of(uint16_t old, uint16_t new) {
    const uint16_t code = new - old + UNCHANGED;
    return code < 16 ? code : 0;
}

// Returns the number of escapes, whose streams need room for every word.
static int pack_differences(const Job *job) {
    TAKE_CODES;
    if (most < count) return -1;
    const uint16_t *old = (uint16_t *)job->array[0].at, *new = (uint16_t *)job->array[1].at;
    for (long i = 0; i < count / 2; i++)
        codes[i] = code_of(old[2 * i], new[2 * i]) | code_of(old[2 * i + 1], new[2 * i + 1]) << 4;
    memset(codes + count / 2, UNCHANGED * 17, BYTES(2) - count / 2);
    if (count % 2) codes[count / 2] = code_of(old[count - 1], new[count - 1]) | UNCHANGED << 4;
    for (long first = 0; first < count; first += CODE_GROUP)
        for (uint64_t found = escapes_in(codes + first / 2); found; found &= found - 1) {
            const long i = first + word_of_escape(found);
            const uint16_t rest = new[i] - old[i] + UNCHANGED + BIAS;
            low[escapes] = rest;
            high[escapes++] = rest >> 8;
        }
    return escapes;
}

#if defined(AVX512)
INLINE Words widened_bytes(const uint8_t *at) {
    return (Words)_mm512_cvtepu8_epi32(_mm_loadu_si128((const __m128i *)at));
}

// A whole group, in one pass and with no branch. It may read an escape for each word.
INLINE long add_group_at_once(const uint16_t *old, uint16_t *new, const uint8_t *codes,
                              const uint8_t *low, const uint8_t *high) {
    Words moves[2][2];
    long used = 0;
    UNROLLED(odd, 2) UNROLLED(half, 2) {
        const __m512i own = (__m512i)(widened_bytes(codes + LANES * half) >> 4 * odd & 15);
        const __mmask16 escaped = _mm512_testn_epi32_mask(own, own);
        const Words rests = widened_bytes(low + used) + (widened_bytes(high + used) << 8) - BIAS;
        moves[odd][half] = (Words)_mm512_mask_expand_epi32(own, escaped, (__m512i)rests);
        used += __builtin_popcount(escaped);
    }
    UNROLLED(half, 2) {
        const __m512i both = (__m512i)((moves[0][half] & 0xFFFF) | moves[1][half] << 16);
        const __m512i move = _mm512_sub_epi16(both, _mm512_set1_epi16(UNCHANGED));
        const int i = 2 * LANES * half;
        prefetch(old + i + 2048);
        prefetch_to_write(new + i + 2048);
        _mm512_storeu_si512(new + i, _mm512_add_epi16(_mm512_loadu_si512(old + i), move));
    }
    return used;
}
#endif

// The new words may be in the old ones' place. Returns the number of escapes that it used.
static int add_differences(const Job *job) {
    TAKE_CODES;
    uint16_t *old = (uint16_t *)job->array[0].at, *new = (uint16_t *)job->array[1].at;
    long first = 0;
#if defined(AVX512)
    for (; first + CODE_GROUP <= count && escapes + CODE_GROUP <= most; first += CODE_GROUP)
        escapes += add_group_at_once(old + first, new + first, codes + first / 2, low + escapes,
                                     high + escapes);
#endif
    memmove(new + first, old + first, 2 * (count - first));
    for (long i = first / 2; i < count / 2; i++) {
        const uint8_t both = codes[i];
        new[2 * i] += (both & 15) - UNCHANGED;
        new[2 * i + 1] += (both >> 4) - UNCHANGED;
    }
    if (count % 2) new[count - 1] += (codes[count / 2] & 15) - UNCHANGED;
    for (; first < count; first += CODE_GROUP)
        for (uint64_t found = escapes_in(codes + first / 2); found; found &= found - 1) {
            const long i = first + word_of_escape(found);
            if (i >= count || escapes == most) return -1;
            new[i] += (low[escapes] | high[escapes] << 8) - BIAS;
            escapes++;
        }
    return escapes;
}
