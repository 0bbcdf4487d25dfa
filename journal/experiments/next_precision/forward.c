// Two candidates for attention's forward pass, for one causal head, and a bare product.
// Build it for `amx` and for `avx512vnni`: each candidate gives the same bits on both.
// Tokens come in multiples of 128, and features in multiples of 32 up to 128. There are no masks.
#include <stdlib.h>

#include "attention.h"

#define EXPORT __attribute__((visibility("default")))
enum { MOST_TOKENS = 8192, RUN = 32 };
typedef uint16_t Half;

static float *memory;
void *scratch(size_t bytes) { return memory ?: (memory = calloc(1, 65 << 20) + 4096 - 16); }

static Operand lines_of(const Half *x, long count, long size) {
    return (Operand){(char *)x, count, size, 2 * size, 2, 1};
}

// ---- bfloat16 in TDPBF16PS's order: for each 32 values, c += (even chain + odd chain).
// A left panel has 32 lines, and a right one 32 lines and `depth / PAIR` words.
#if defined(ISA_amx)
enum { PAIR = 2 };
#define DOT(c, a, b) __asm__ volatile("tdpbf16ps %%tmm" #b ", %%tmm" #a ", %%tmm" #c :)
#define STRIDED(text, at) __asm__ volatile(text : : "r"(at), "r"(128L) : "memory")
#define GET(tile, at) STRIDED("tileloadd (%0,%1), %%tmm" #tile, at)
#define PUT(tile, at) STRIDED("tilestored %%tmm" #tile ", (%0,%1); tilezero %%tmm" #tile, at)

// Sixteen words of sixteen lines, as [line][word] or, if `by_word`, as [word][line].
INLINE void read_words(Floats *words, Operand x, long line, long k, int by_word) {
    const char *at = x.at + line * x.line_step + k * x.k_step;
    const int along = x.k_step == 2;
    UNROLLED(i, 16) {
        if (along) words[i] = *(UnalignedFloats *)(at + i * x.line_step);
        else words[i] = (Floats)((Words)upcast(*(UnalignedHalves *)(at + 2 * i * x.k_step)) >> 16 |
                                 (Words)upcast(*(UnalignedHalves *)(at + (2 * i + 1) * x.k_step)));
    }
    if (along == by_word) transpose(words);
}

static void pack_split(float *to, Operand x, int right) {
    for (long line = 0; line < x.width; line += 16)
        for (long k = 0; k < x.depth; k += RUN) {
            Floats words[16], *run = (Floats *)(to + line / 32 * 16 * x.depth + 16 * k);
            read_words(words, x, line, k, right);
            UNROLLED(i, 16) run[right ? 2 * i + line / 16 % 2 : line % 32 + i] = words[i];
        }
}

static void split_tile(Line *out, const float *a, long whole, const float *b, long depth) {
    for (long k = 0; k < depth; k += RUN, a += 512, b += 512) {
        TILE_LOAD(4, a); GET(6, b); DOT(0, 4, 6);
        GET(7, b + 16); DOT(1, 4, 7); TILE_CLEAR(4);
        TILE_LOAD(5, a + 256); DOT(2, 5, 6); TILE_CLEAR(6);
        DOT(3, 5, 7); TILE_CLEAR(5); TILE_CLEAR(7);
    }
    PUT(0, &out[0].at[0]); PUT(1, &out[0].at[1]); PUT(2, &out[16].at[0]); PUT(3, &out[16].at[1]);
}

INLINE void put_pair(Line *words, long key, int j, Floats even, Floats odd) {
    const __m512i order = (__m512i)(lane_numbers() * 0x10001 + (16 << 16));
    words[key / 2].at[j] = (Floats)_mm512_permutexvar_epi16(order, downcast_both(even, odd));
}
#else
enum { PAIR = 1 };

static void pack_split(float *to, Operand x, int right) {
    if (right) pack_b_panels(to, 32 * x.depth, x, AS_IS);
    else read_operand((Destination){to, TILE_ROWS * x.depth, TILE_ROWS}, x, AS_IS);
}

// Half of the tile's rows at a time, so that both chains and the sums stay in registers.
static void split_tile(Line *out, const float *a, long whole, const float *b, long depth) {
    for (int first = 0; first < 32; first += 4) {
        const float *own = a + first / TILE_ROWS * TILE_ROWS * whole + first % TILE_ROWS;
        const Line *words = (const Line *)b;
        Line sums[4] = {0};
        for (long k = 0; k < depth; k += RUN) {
            Line chains[2][4] = {0};
#pragma GCC unroll 2
            for (int pair = 0; pair < RUN / 2; pair++)
                UNROLLED(odd, 2) {
                    CELLS(i, j, 4)
                        chains[odd][i].at[j] = fmadd(splat(own[i]), words->at[j], chains[odd][i].at[j]);
                    own += TILE_ROWS;
                    words++;
                }
            CELLS(i, j, 4) sums[i].at[j] += chains[0][i].at[j] + chains[1][i].at[j];
        }
        CELLS(i, j, 4) out[first + i].at[j] = sums[i].at[j];
    }
}

INLINE void put_pair(Line *words, long key, int j, Floats even, Floats odd) {
    words[key].at[j] = to_bf16(even);
    words[key + 1].at[j] = to_bf16(odd);
}
#endif

typedef struct {
    float *out;
    const Half *q, *k, *v;
    long tokens, size;
    float scale;
} Task;

INLINE Line masked_top(Line *scores, long key, long count, long first, Line top) {
    for (long i = 0; i < count; i++)
        QUERIES(j) {
            const Floats query = converted(lane_numbers(), Floats) + (float)(first + j * LANES);
            if (key + i > first)
                scores[i].at[j] = if_less(query, splat(key + i), splat(-INFINITY), scores[i].at[j]);
            top.at[j] = maximum(scores[i].at[j], top.at[j]);
        }
    return top;
}

static void put_block(const Task *t, long first, const Line *sums, Line factor) {
    VECTORS(feature, t->size) QUERIES(j) {
        Floats x[LANES];
        UNROLLED(i, LANES) x[i] = sums[feature + i].at[j] * factor.at[j];
        transpose(x);
        UNROLLED(i, LANES) *(UnalignedFloats *)(t->out + (first + j * LANES + i) * t->size + feature) = x[i];
    }
}

static int split_forward(const Job *job) {
    const Task *t = (const Task *)job;
    const long n = t->tokens, size = t->size;
    uintptr_t at = (uintptr_t)scratch(0);
    float *keys = carve(&at, (n + 32) * size), *values = carve(&at, (size + 32) * n);
    float *queries = carve(&at, 64 * 128);
    Line *scores = carve(&at, 32 * n), sums[128];
    pack_split(keys, lines_of(t->k, n, size), 0);
    pack_split(values, transposed(lines_of(t->v, n, size)), 0);
    for (long first = 0; first < n; first += BLOCK) {
        const long seen = first + BLOCK;
        Line top = {{splat(-FLT_MAX), splat(-FLT_MAX)}}, sum = {0};
        pack_split(queries, lines_of(t->q + first * size, BLOCK, size), 1);
        for (long key = 0; key <= seen; key += 32) { // the top is taken a tile late
            if (key < seen) split_tile(scores + key, keys + key * size / PAIR, size, queries, size);
            if (key) top = masked_top(scores + key - 32, key - 32, 32, first, top);
        }
        for (long key = 0; key < seen; key += FEW) {
            Floats x[FEW][TILE_VECTORS];
            CELLS(i, j, FEW) x[i][j] = (scores[key + i].at[j] - top.at[j]) * t->scale;
            exp_together(*x, SOFTMAX_FLOOR);
            CELLS(i, j, FEW) sum.at[j] += x[i][j];
            CELLS(i, j, FEW / 2) put_pair(scores, key + 2 * i, j, x[2 * i][j], x[2 * i + 1][j]);
        }
        for (long feature = 0; feature < size; feature += 32)
            split_tile(sums + feature, values + feature * n / PAIR, n, (float *)scores, seen);
        QUERIES(j) sum.at[j] = 1 / sum.at[j];
        put_block(t, first, sums, sum);
    }
    return 0;
}

// out = a @ b^T for square `a` and `b`, in tiles of 32 by 32. Packing is included.
static int split_product(const Job *job) {
    const Task *t = (const Task *)job;
    const long n = t->tokens, wide = (512 << 10) / (4 * n / PAIR) / 32 * 32;
    uintptr_t at = (uintptr_t)scratch(0);
    float *a = carve(&at, (n + 32) * n), *b = carve(&at, (n + 32) * n);
    pack_split(a, lines_of(t->q, n, n), 0);
    pack_split(b, lines_of(t->k, n, n), 1);
    for (long left = 0; left < n; left += wide)
        for (long row = 0; row < n; row += 32)
            for (long column = left; column < min(left + wide, n); column += 32)
                split_tile((Line *)(t->out + row * n + column * 32), a + row * n / PAIR, n,
                           b + column * n / PAIR, n);
    return 0;
}

// ---- int8. Nothing that a query uses depends on a later token: keys are not centred, and each
// value has its own scale, which is moved into P. P has one scale for each query and 128 keys.
static int int8_forward(const Job *job) {
    const Task *t = (const Task *)job;
    const long n = t->tokens, size = t->size, words = int8_words(size);
    uintptr_t at = (uintptr_t)scratch(0);
    float *keys = carve(&at, (n + 32) * words), *values = carve(&at, n / 128 * size * BAND_WORDS);
    float *queries = carve(&at, 64 * words), *sizes = carve(&at, n), *room = carve(&at, INT8_ROOM);
    pack_int8(keys, INT8_ROWS * words, lines_of(t->k, n, size), 0, room);
    for (long token = 0; token < n; token++) {
        Floats top = splat(0x1p-64f);
        VECTORS(i, size) top = maximum(absolute(load((Row){(char *)(t->v + token * size), size, 1}, i)), top);
        sizes[token] = _mm512_reduce_max_ps(top);
    }
    for (long band = 0; band < n; band += 128) VECTORS(feature, size) {
        Floats x[128];
        for (long i = 0; i < 128; i++)
            x[i] = load((Row){(char *)(t->v + (band + i) * size), size, 1}, feature) * (1 / sizes[band + i]);
        quantize_lanes(values + band / 128 * size * BAND_WORDS, feature, x, (Words)splat(1), 128, 0);
    }
    const float scale = t->scale * 1.442695f;
    for (long first = 0; first < n; first += BLOCK) {
        static const Line zero;
        Line top = {{splat(-FLT_MAX), splat(-FLT_MAX)}}, sum = {0}, sums[128], scores[128];
        memset(sums, 0, size * sizeof(Line));
        pack_int8(queries, BLOCK * words, lines_of(t->q + first * size, BLOCK, size), 1, room);
        for (long band = 0; band <= first; band += 128) {
            const long count = min(128, first + BLOCK - band);
            Line panel[BAND_WORDS];
            add_block(scores, &zero, keys + band * words, INT8_ROWS * words, queries, count, words, NULL);
            const Line higher = masked_top(scores, band, count, first, top);
            QUERIES(j) {
                if (_mm512_cmpneq_ps_mask(higher.at[j], top.at[j])) { // else the factor is exactly 1
                    const Floats factor = rough_exp2((top.at[j] - higher.at[j]) * scale);
                    for (long i = 0; i < size; i++) sums[i].at[j] *= factor;
                    sum.at[j] *= factor;
                }
                Floats p[128], two[2] = {0};
                Words largest = {0};
                for (long key = 0; key < count; key += 2) {
                    UNROLLED(i, 2) {
                        const Floats e = rough_exp2((scores[key + i].at[j] - higher.at[j]) * scale);
                        two[i] += e;
                        p[key + i] = e * sizes[band + key + i];
                    }
                    largest = wider(largest, larger(p[key], p[key + 1]));
                }
                sum.at[j] += two[0] + two[1];
                quantize_lanes(panel, j * LANES, p, largest, count, 1);
            }
            top = higher;
            add_block(sums, NULL, values + band / 128 * size * BAND_WORDS, BAND_STRIDE, (float *)panel,
                      size, int8_words(count), NULL);
        }
        QUERIES(j) sum.at[j] = 1 / sum.at[j];
        put_block(t, first, sums, sum);
    }
    return 0;
}

#define ENTRY(name)                                                                                \
    EXPORT void run_##name(float *out, Half *q, Half *k, Half *v, long tokens, long size, float scale) { \
        const Task task = {out, q, k, v, tokens, size, scale};                                     \
        run_int8(name, (const Job *)&task);                                                        \
    }
ENTRY(split_forward)
ENTRY(int8_forward)
ENTRY(split_product)
