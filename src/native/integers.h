// A Rice code for integer sums, written a bit plane at a time so that vectors can do it.
//
// Values are folded to 0, 1, 2, ... for 0, -1, 1, ... A group of 256 has its count of low bits, a
// plane for each of those bits, and then the rest of each value in unary. That goes level by level:
// one bit for each value that reached the level before, set if it goes on.
#pragma once
#include "vector.h"

enum { CODED_GROUP = 256, MASKS = CODED_GROUP / 64, MASK_VECTORS = 64 / LANES, ALL_ZERO = 255 };
enum { PLANE_BYTES = CODED_GROUP / 8, GROUP_VECTORS = CODED_GROUP / LANES };

// A bit for each lane that is over `level`.
INLINE uint64_t lanes_over(Words x, int level) {
#if defined(AVX512)
    return _mm512_cmpgt_epi32_mask((__m512i)x, _mm512_set1_epi32(level));
#elif defined(ISA_avx2)
    return _mm256_movemask_ps((Floats)((Mask)x > level));
#else
    const Mask bits = ((Mask)x > level) & (Mask){1, 2, 4, 8};
    return bits[0] | bits[1] | bits[2] | bits[3];
#endif
}

// Adds `amount` to the lanes whose bit is set.
INLINE Words add_where(Words x, uint64_t lanes, uint32_t amount) {
#if defined(AVX512)
    return (Words)_mm512_mask_add_epi32((__m512i)x, lanes, (__m512i)x, _mm512_set1_epi32(amount));
#else
    return x + ((Words)(((uint32_t)lanes >> (Words)lane_numbers() & 1) != 0) & amount);
#endif
}

// Moves the bits at `places` to the low end, or with `back` from there.
INLINE uint64_t move_bits(uint64_t bits, uint64_t places, int back) {
#if defined(__BMI2__)
    return back ? _pdep_u64(bits, places) : _pext_u64(bits, places);
#else
    uint64_t moved = 0;
    for (uint64_t low = 1; places; places &= places - 1, low <<= 1)
        moved |= back ? (bits & low ? places & -places : 0) : (bits & places & -places ? low : 0);
    return moved;
#endif
}

// Bits on their way to `at`, which always has all but the last few.
typedef struct {
    char *at;
    uint64_t bits, count;
} Writer;

INLINE void put_bits(Writer *w, uint64_t bits, uint64_t count) {
    const uint64_t word = w->bits | bits << w->count, over = bits >> 1 >> (63 - w->count);
    const uint64_t full = (w->count + count) / 64;
    memcpy(w->at, &word, 8);
    w->at += 8 * full;
    w->bits = over | (word & (full - 1));
    w->count = (w->count + count) % 64;
}

INLINE uint64_t word_at(const char *at) {
    uint64_t word;
    memcpy(&word, at, 8);
    return word;
}

// The 64 bits from bit `first` on.
INLINE uint64_t bits_at(const char *bytes, uint64_t first) {
    const char *at = bytes + first / 8;
    return word_at(at) >> first % 8 | word_at(at + 1) << (8 - first % 8);
}

INLINE uint64_t mask_over(const Words *x, uint32_t bits, int level) {
    uint64_t found = 0;
    UNROLLED(i, MASK_VECTORS) found |= lanes_over(x[i] & bits, level) << i * LANES;
    return found;
}

INLINE void add_by_mask(Words *x, uint64_t mask, uint32_t amount) {
    UNROLLED(i, MASK_VECTORS) x[i] = add_where(x[i], mask >> i * LANES, amount);
}

INLINE void add_to_sums(Row sums, long i, Words x) {
    store(sums, i, (Floats)((Words)load(sums, i) + x));
}

// So many that the rest of a value is under 2 on average, which bounds a group's size.
INLINE int low_bits_for(float total) {
    const uint64_t mean = total * (2.0f / CODED_GROUP);
    return total ? min(63 - __builtin_clzll(mean | 1), 31) : ALL_ZERO;
}

// Writes the unary part. `over` is a mask of the values in part `i` whose rest is over `level`.
#define PUT_LEVELS(at, over) ({                                                                    \
    Writer writer = {at};                                                                          \
    uint64_t reached[MASKS] = {-1, -1, -1, -1};                                                    \
    for (int level = 0; reached[0] | reached[1] | reached[2] | reached[3]; level++)                \
        UNROLLED(i, MASKS) {                                                                       \
            const uint64_t go_on = over;                                                           \
            put_bits(&writer, move_bits(go_on, reached[i], 0), __builtin_popcountll(reached[i]));  \
            reached[i] = go_on;                                                                    \
        }                                                                                          \
    put_bits(&writer, 0, 0);                                                                       \
    writer.at + ceil_div(writer.count, 8);                                                         \
})

// Reads the unary part, and runs `count_up` for the values of part `i` that have `reached` each
// level. Its value is the end of what it used, or NULL past `end` or past the `most` levels.
#define GET_LEVELS(at, end, most, count_up) ({                                                     \
    uint64_t reached[MASKS] = {-1, -1, -1, -1}, used = 0, any = 1;                                 \
    for (long left = most; any && left && used <= 8 * (end - at); left--) {                        \
        UNROLLED(i, MASKS) {                                                                       \
            const uint64_t bits = bits_at(at, used);                                               \
            used += __builtin_popcountll(reached[i]);                                              \
            reached[i] = move_bits(bits, reached[i], 1);                                           \
            count_up;                                                                              \
        }                                                                                          \
        any = reached[0] | reached[1] | reached[2] | reached[3];                                   \
    }                                                                                              \
    any || used > 8 * (end - at) ? NULL : at + ceil_div(used, 8);                                  \
})

#if defined(AVX512)
// `encode_group` with a byte for each value, so that one comparison gives a whole mask. Most of a
// leaf's groups are that small. It returns NULL for the others.
INLINE char *encode_small_group(char *at, Row values) {
    const __m512i zero = _mm512_setzero_si512();
    const __m512i order = (__m512i)(lane_numbers() % 4 * 4 + lane_numbers() / 4);
    __m512i x[MASKS], sizes = zero, most = zero;
    UNROLLED(i, MASKS) {
        __m512i part[4];
        UNROLLED(j, 4) part[j] = (__m512i)load(values, 64 * i + LANES * j);
        const __m512i mixed = _mm512_packs_epi16(_mm512_packs_epi32(part[0], part[1]),
                                                 _mm512_packs_epi32(part[2], part[3]));
        const __m512i bytes = _mm512_permutexvar_epi32(order, mixed), size = _mm512_abs_epi8(bytes);
        sizes = _mm512_add_epi64(sizes, _mm512_sad_epu8(size, zero));
        most = _mm512_max_epu8(most, size);
        x[i] = _mm512_add_epi8(bytes, bytes) ^ _mm512_movm_epi8(_mm512_movepi8_mask(bytes));
    }
    if (_mm512_cmpge_epu8_mask(most, _mm512_set1_epi8(127))) return NULL; // It may be saturated.
    const int low = low_bits_for(_mm512_reduce_add_epi64(sizes));
    *at++ = low;
    if (low == ALL_ZERO) return at;
    for (int bit = 0; bit < low; bit++, at += PLANE_BYTES)
        UNROLLED(i, MASKS) {
            const uint64_t plane = _mm512_test_epi8_mask(x[i], _mm512_set1_epi8(1 << bit));
            memcpy(at + 8 * i, &plane, 8);
        }
    return PUT_LEVELS(
        at, _mm512_cmpge_epu8_mask(x[i], _mm512_set1_epi8(min((level + 1) << low, 255))));
}

INLINE void add_to_bytes(__m512i *x, uint64_t mask, int amount) {
    *x = _mm512_mask_add_epi8(*x, mask, *x, _mm512_set1_epi8(amount));
}

// The same for `add_group`, from after a group's first byte.
INLINE const char *add_small_group(Row sums, int low, const char *at, const char *end) {
    if (low > 4) return NULL;
    const __m512i zero = _mm512_setzero_si512();
    __m512i x[MASKS] = {0};
    for (int bit = 0; bit < low; bit++, at += PLANE_BYTES)
        UNROLLED(i, MASKS) add_to_bytes(x + i, word_at(at + 8 * i), 1 << bit);
    at = GET_LEVELS(at, end, 256 >> low, add_to_bytes(x + i, reached[i], 1 << low));
    if (at) UNROLLED(i, MASKS) {
        const __m512i size = _mm512_avg_epu8(x[i], zero);
        const __mmask64 negative = _mm512_test_epi8_mask(x[i], _mm512_set1_epi8(1));
        const union { __m512i all; __m128i part[4]; } bytes = {
            _mm512_mask_sub_epi8(size, negative, zero, size)};
        UNROLLED(j, 4)
            add_to_sums(sums, 64 * i + LANES * j, (Words)_mm512_cvtepi8_epi32(bytes.part[j]));
    }
    return at;
}
#else
#define encode_small_group(at, values) NULL
#define add_small_group(sums, low, at, end) NULL
#endif

// Returns the end of what it wrote.
INLINE char *encode_group(char *at, Row values) {
    UNROLLED(i, CODED_GROUP / 16) prefetch(values.at + 4096 + 64 * i);
    char *const end = encode_small_group(at, values);
    if (end) return end;
    Words x[GROUP_VECTORS];
    Floats sizes[2] = {0};
    UNROLLED(i, GROUP_VECTORS) {
        const Mask value = (Mask)load(values, i * LANES);
        sizes[i % 2] += absolute(converted(value, Floats));
        x[i] = (Words)value << 1 ^ (Words)(value >> 31);
    }
    float total = 0;
    UNROLLED(i, LANES) total += (sizes[0] + sizes[1])[i];
    const int low = low_bits_for(total);
    *at++ = low;
    if (low == ALL_ZERO) return at;
    for (int bit = 0; bit < low; bit++, at += PLANE_BYTES)
        UNROLLED(i, MASKS) {
            const uint64_t plane = mask_over(x + i * MASK_VECTORS, 1u << bit, 0);
            memcpy(at + 8 * i, &plane, 8);
        }
    UNROLLED(i, GROUP_VECTORS) x[i] >>= low;
    return PUT_LEVELS(at, mask_over(x + i * MASK_VECTORS, -1, level));
}

// Returns the end of what it used, or NULL if that is past `end`. It may read CODE_SLACK further.
INLINE const char *add_group(Row sums, const char *at, const char *end) {
    const int low = (uint8_t)*at++;
    if (low == ALL_ZERO) return at <= end ? at : NULL;
    if (low > 31 || low * PLANE_BYTES > end - at) return NULL;
    UNROLLED(i, CODED_GROUP / 16) prefetch(sums.at + 2048 + 64 * i);
    const char *const next = add_small_group(sums, low, at, end);
    if (next) return next;
    Words x[GROUP_VECTORS] = {0};
    for (int bit = 0; bit < low; bit++, at += PLANE_BYTES)
        UNROLLED(i, MASKS) add_by_mask(x + i * MASK_VECTORS, word_at(at + 8 * i), 1u << bit);
    at = GET_LEVELS(at, end, -1, add_by_mask(x + i * MASK_VECTORS, reached[i], 1u << low));
    if (at) UNROLLED(i, GROUP_VECTORS) add_to_sums(sums, i * LANES, x[i] >> 1 ^ -(x[i] & 1));
    return at;
}

// Runs `body` on each `group` of array 0. Whole ones get a copy of it, for a constant size.
#define CODED_GROUPS(body)                                                                         \
    for (long first = 0, count = BYTES(0) / 4; at && first < count; first += CODED_GROUP) {        \
        Row group = {job->array->at + 4 * first, CODED_GROUP, 0};                                  \
        if (first + CODED_GROUP <= count) body;                                                    \
        else group.size = count - first, body;                                                     \
    }

// Codes array 0 into array 1, which has the room that job.h asks for. Returns the bytes written.
static int encode_integers(const Job *job) {
    if (BYTES(1) < CODE_BYTES * (BYTES(0) / 4 + CODED_GROUP) + CODE_SLACK) return -1;
    char *at = job->array[1].at;
    CODED_GROUPS(at = encode_group(at, group))
    return at - job->array[1].at;
}

// Adds to array 0 what array 1 begins with. Returns the bytes used.
static int add_integers(const Job *job) {
    if (BYTES(1) < CODE_SLACK) return -1;
    const char *at = job->array[1].at, *end = at + BYTES(1) - CODE_SLACK;
    CODED_GROUPS(at = add_group(group, at, end))
    return at ? at - job->array[1].at : -1;
}

// Array 2 gets the dot product of each row of array 0 with array 1, modulo 2^32.
static int weigh_rows(const Job *job) {
    const long rows = BYTES(2) / 4, width = BYTES(1) / 4;
    if (BYTES(0) != 4 * rows * width) return -1;
    for (long r = 0; r < rows; r++) {
        const Row row = {job->array->at + 4 * width * r, width}, by = {job->array[1].at, width};
        Words sums = {0};
        VECTORS(i, width) {
            prefetch(row.at + 4 * i + 4096);
            sums += (Words)load(row, i) * (Words)load(by, i);
        }
        uint32_t sum = 0;
        UNROLLED(i, LANES) sum += sums[i];
        memcpy(job->array[2].at + 4 * r, &sum, 4);
    }
    return 0;
}
