/* 24 multiply-adds a round, on registers only, in independent chains that hide their latency.
   Twelve chains are all that AVX2 has room for, and too few for Zen 5's VDPBF16PS. */

#define NARROW "0,1,2,3,4,5,6,7,8,9,10,11,0,1,2,3,4,5,6,7,8,9,10,11"
#define WIDE "0,1,2,3,4,5,6,7,8,9,10,11,16,17,18,19,20,21,22,23,24,25,26,27"

#define SPIN(name, instruction, r, chains)                                     \
    void name(long rounds) {                                                   \
        __asm__ volatile("vzeroall\n"                                          \
                         ".irp chain, " chains "\n"                            \
                         "vxorps %%" r "15, %%" r "15, %%" r "\\chain\n"       \
                         ".endr\n"                                             \
                         "1:\n"                                                \
                         ".irp chain, " chains "\n"                            \
                         instruction " %%" r "14, %%" r "15, %%" r "\\chain\n" \
                         ".endr\n"                                             \
                         "dec %0\n"                                            \
                         "jnz 1b\n"                                            \
                         "vzeroupper"                                          \
                         : "+r"(rounds));                                      \
    }

SPIN(avx2_fp32, "vfmadd231ps", "ymm", NARROW)
SPIN(avx512_fp32, "vfmadd231ps", "zmm", WIDE)
SPIN(avx512_bf16, "vdpbf16ps", "zmm", WIDE)
SPIN(avx512_int8, "vpdpbusd", "zmm", WIDE)
