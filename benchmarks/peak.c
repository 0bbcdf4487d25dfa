/* Multiply-adds on registers only, in 12 independent chains, which hide their latency. */

#define SPIN(name, instruction, r)                                        \
    void name(long rounds) {                                              \
        __asm__ volatile("vzeroall\n"                                     \
                         "1:\n"                                           \
                         ".irp chain, 0,1,2,3,4,5,6,7,8,9,10,11\n"        \
                         instruction " %%" r "14, %%" r "15, %%" r "\\chain\n" \
                         ".endr\n"                                        \
                         "dec %0\n"                                       \
                         "jnz 1b\n"                                       \
                         "vzeroupper"                                     \
                         : "+r"(rounds));                                 \
    }

SPIN(avx2_fp32, "vfmadd231ps", "ymm")
SPIN(avx512_fp32, "vfmadd231ps", "zmm")
SPIN(avx512_bf16, "vdpbf16ps", "zmm")
SPIN(avx512_int8, "vpdpbusd", "zmm")
