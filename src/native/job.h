// A job is one call of a kernel: its arrays and numbers. Nothing here needs Python.
#pragma once
#include <stddef.h>
#include <stdint.h>

enum { MAX_RANK = 4, MAX_DEPTH = 32 };

typedef struct {
    char *at;            // NULL for an optional array that wasn't given
    long step[MAX_RANK]; // bytes from one index to the next
    long size[MAX_RANK];
    char axes[MAX_RANK + 1]; // a letter for each axis
    int half;                // bfloat16, not float32
} Array;

typedef struct {
    int arrays, ints;
    Array *array;
    long *integer;
    float real[9];
    long size[26];  // of each capital-letter axis
    long start[26]; // where a thread's part begins on each
} Job;

#define SIZE(letter) (job->size[(letter) - 'A'])

// X(name, arrays, integers, reals, axes that threads may split). No sum runs along a split axis.
//
// An array is "flags:axes". Its type is f (float32), x (float32 or bfloat16) or i (32-bit integer);
// ! is written, ? is optional, ~ may have any strides. The arrays after * repeat. Equal letters
// are equal sizes; a small letter holds for one repetition.
// clang-format off
#define KERNELS(X)                                                                                 \
    X(matmul, "!x:MN ?f:Aa ?f:Bb * ?x:MN ~x:Mk ~x:kN", 2, 1, "MN")                                 \
    X(matmul_rounded, "!i:MN ?f:Aa ?f:Bb ?i:MN ~x:Mk ~x:kN ~f:M f:E !?~i:M", 2, 2, "MN")           \
    X(pack, "!f:Aa * ~x:Nk", 3, 0, "N")                                                            \
    X(add, "!x:RC * x:RC", 1, 0, "RC")                                                             \
    X(add_bf16, "!x:RC * x:RC", 1, 0, "RC")                                                        \
    X(convert, "!x:RC x:RC", 0, 0, "RC")                                                           \
    X(row_sums, "!~f:R x:RC ?x:RC", 0, 0, "R")                                                     \
    X(scatter_add, "!f:VC ~i:R x:RC", 0, 0, "C")                                                   \
    X(add_rounded, "!i:RC !~i:R f:RC ~f:R f:E", 2, 0, "R")                                         \
    X(activation, "!x:RC x:RC ?x:RC", 1, 0, "RC")                                                  \
    X(activation_backward, "!x:RC x:RC x:RC ?x:RC !?x:RC !?x:RC", 1, 0, "RC")                      \
    X(norm, "!x:RC x:RC f:C ?f:C", 1, 1, "R")                                                      \
    X(norm_backward, "!x:RC !f:RC f:RC x:RC f:C ?f:RC", 1, 1, "R")                                 \
    X(rotary, "!x:RHD f:RHD f:PE f:PE ~i:R", 1, 0, "R")                                            \
    X(attention, "!x:BTHE x:BTHD x:BSGD x:BSGE ?~i:BH ?~i:BT ?~i:BT ?~i:BS ?f:BTH "               \
                 "?~i:B ?~i:BT !?f:GNW !?i:GN", 5, 2, "BH")                                        \
    X(attention_backward, "!x:BTHD x:BTHD x:BTGD x:BTGE ?~i:BH ?~i:BT ?~i:BT ?~i:BT "              \
                          "?f:BTH !x:BTHD !x:BTHE x:BTHE !?f:BTH", 5, 2, "BH")                     \
    X(causal_conv, "!f:BTC f:BTC f:WC ~i:BT", 0, 0, "BC")                                          \
    X(causal_conv_backward, "!f:BTC f:BTC f:WC ~i:BT !f:BWC f:BTC", 0, 0, "BC")                    \
    X(delta_rule, "!f:BTGW f:BTGK f:BTGK f:BTGW f:BTGR f:BTGR ~i:BT !?f:BTGW !?f:BGRZ", 0, 0, "BG")\
    X(delta_rule_backward, "!f:BTGK f:BTGK f:BTGK f:BTGW f:BTGR f:BTGR ~i:BT "                     \
                           "!f:BTGK !f:BTGW !f:BTGR !f:BTGR f:BTGW", 0, 0, "BG")                   \
    X(softmax, "!f:RC x:RC", 0, 1, "R")                                                            \
    X(cross_entropy_leaves, "!f:LRE !f:RC ~i:R", 2, 0, "R")                                        \
    X(cross_entropy_backward, "!x:RC f:RC ~f:LR ~i:R ~f:R", 1, 0, "R")                             \
    X(adamw, "!f:RC !f:RC !f:RC f:RC !?x:RC", 0, 9, "RC")                                          \
    X(sgd, "!f:RC !f:RC f:RC !?x:RC", 0, 4, "RC")
// clang-format on

#define X(name, ...) KERNEL_##name,
enum { KERNELS(X) KERNEL_COUNT };
#undef X
// X(name, its buffers for PyArg_ParseTuple). These loops aren't kernels, since what they give is no
// part of a result. Their arrays are plain bytes, and they return -1 if those don't fit each other.
#define CODERS(X)                                                                                  \
    X(encode_integers, "y*w*") X(add_integers, "w*y*") X(weigh_rows, "y*y*w*")                     \
    X(pack_differences, "y*y*w*w*w*") X(add_differences, "y*w*y*y*y*")
#define BYTES(index) (job->array[index].size[0])

#define X(name, ...) LOOP_##name,
enum { LAST_KERNEL = KERNEL_COUNT - 1, CODERS(X) LOOP_COUNT };
#undef X
// A code of integers needs room for CODE_BYTES a value, with 256 values more, and for CODE_SLACK.
enum { CODE_BYTES = 5, CODE_SLACK = 48 };

enum { RELU, SILU, GELU, GELU_TANH, SIGMOID, TANH, EXP, ACTIVATION_COUNT };
enum { FORMAT_FP32, FORMAT_BF16, FORMAT_INT8 };              // as in precision.py
enum { LEFT_PANELS = 1, RIGHT_PANELS, FIRST_ADDEND, FIRST_A }; // among a product's arrays
enum { SATURATED = 1, NOT_FINITE = 2, LARGEST = 0x7F800000 };        // as in quanta.py
enum { PACK_FORMAT, PACK_RIGHT, PACK_LEAVES };
enum { GROUP, FIRST_HEAD, ATTEND_BF16, CAUSAL, DROP_UNDER }; // attention's integers

// A loop returns 0, or -1 if it could get no scratch memory, or was given too little for panels.
typedef int (*Loop)(const Job *);
extern const Loop loops_plain[], loops_avx2[], loops_avxvnni[], loops_avx512[], loops_avx512vnni[];
extern const Loop loops_avx512bf16[], loops_amx[], loops_neon[], loops_neondot[], loops_neoni8mm[];

// This thread's working memory, aligned to a cache line. It is valid until the next call.
void *scratch(size_t bytes);

static inline long min(long a, long b) { return a < b ? a : b; }
static inline long max(long a, long b) { return a > b ? a : b; }
static inline long ceil_div(long n, long size) { return (n + size - 1) / size; }
static inline long round_up(long n, long size) { return ceil_div(n, size) * size; }

static inline int index_at(const Array *x, long i) { return *(int32_t *)(x->at + i * x->step[0]); }
