// Tiles for int8 on AVX2, on blocks of 128 values with B in the second-level cache.
//
//     cc -O3 -mavx2 -mfma avx2_tiles.c -o tiles && ./tiles
#include <immintrin.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

#define EACH(i, n) _Pragma("GCC unroll 16") for (int i = 0; i < (n); i++)
#define LOAD(at) _mm256_loadu_si256((const __m256i *)(at))
#define DOTS(sum, a, b) __asm__("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+x"(sum), "=&x"(t) : "x"(a), "x"(b))
enum { WORDS, BYTES, SIGNS, BLOCKS = 10, ROUNDS = 41 };

// WORDS: B has 16 bits a value. BYTES: 8, of which a mask takes the low ones. SIGNS: VPMADDUBSW.
static inline __attribute__((always_inline)) void tile(float *c, const int *a, const int *b,
                                                       int rows, int wide, int kind) {
    static const long low[] = {0xFF00FF00FF00FF, 0xFF00FF00FF00FF, 0xFF00FF00FF00FF, 0xFF00FF00FF00FF};
    for (int block = 0; block < BLOCKS; block++) {
        __m256i dots[6][3] = {0}, x[3], t;
        const float *a_scale = (const float *)a, *b_scale = (const float *)b;
        int groups = 16;
        __asm__("" : "+r"(groups));
        do {
            EACH(k, 4) {
                if (kind == SIGNS && k > 1) continue;
                EACH(j, wide) {
                    if (kind == BYTES && k % 2) __asm__("vpand %1, %0, %0" : "+x"(x[j]) : "m"(low));
                    else x[j] = LOAD(b + 8 * j);
                }
                if (kind != BYTES || k % 2) b += 8 * wide;
                EACH(i, rows) {
                    const __m256i y = _mm256_set1_epi32(a[i]);
                    const __m256i size = _mm256_set1_epi32(a[rows + i]);
                    EACH(j, wide) {
                        if (kind != SIGNS) DOTS(dots[i][j], y, x[j]);
                        else DOTS(dots[i][j], _mm256_maddubs_epi16(size, _mm256_sign_epi8(x[j], y)), LOAD(low));
                    }
                }
                a += kind == SIGNS ? 2 * rows : rows;
            }
        } while (--groups);
        __asm__("" : "+r"(c), "+r"(a_scale), "+r"(b_scale));
        EACH(i, rows) EACH(j, wide) {
            __m256 *sum = (__m256 *)c + i * wide + j, scale = a_scale[i] * _mm256_loadu_ps(b_scale + 8 * j);
            *sum = _mm256_fmadd_ps(_mm256_cvtepi32_ps(dots[i][j]), scale, *sum);
        }
    }
}

#define TILES(X) X(6, 2, WORDS) X(4, 2, WORDS) X(4, 3, WORDS) X(6, 2, BYTES) X(4, 2, BYTES) X(4, 2, SIGNS)
#define X(r, w, kind) static void tile_##r##w##kind(float *c, int *a, int *b) { tile(c, a, b, r, w, kind); }
TILES(X)
#undef X
#define X(r, w, kind) {#r " x " #w " " #kind, tile_##r##w##kind, r, w, kind},
static struct {
    const char *name;
    void (*run)(float *, int *, int *);
    int rows, wide, kind;
    double rate[ROUNDS];
} tiles[] = {TILES(X)};

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + 1e-9 * t.tv_nsec;
}

static int ascending(const void *a, const void *b) { return *(double *)a > *(double *)b ? 1 : -1; }

int main(void) {
    enum { COUNT = sizeof tiles / sizeof *tiles };
    int *a = aligned_alloc(4096, 4 << 20), *b = a + 100000;
    float *c = (float *)(a + 900000);
    for (int i = 0; i < 1 << 20; i++) a[i] = (rand() & 0x80FFFFFF) | 0x3F000000;
    for (int round = 0; round < ROUNDS; round++)
        for (int i = 0; i < COUNT; i++) {
            const long panel = BLOCKS * (tiles[i].kind == WORDS ? 64 : 32) * 8 * tiles[i].wide;
            const long over = 90000 / panel;
            const double began = now();
            for (long n = 0; n < 4000; n++) tiles[i].run(c, a + n / over % 4 * 4000, b + n % over * panel);
            tiles[i].rate[round] = 4000 * 2e-9 * BLOCKS * 128 * tiles[i].rows * 8 * tiles[i].wide / (now() - began);
        }
    for (int i = 0; i < COUNT; i++) {
        qsort(tiles[i].rate, ROUNDS, sizeof(double), ascending);
        printf("%s: %.0f GOP/s, at best %.0f\n", tiles[i].name, tiles[i].rate[ROUNDS / 2], tiles[i].rate[ROUNDS - 1]);
    }
}
