# int8 on AMX, I8MM and AVX-VNNI

**Problem.** Spot fleets are mostly Intel and Graviton. By the instruction tables, the int8 kernels could reach about an eighth of Sapphire
Rapids' peak, and about a third on Graviton 3 and on processors that have AVX-VNNI but no AVX-512. Sums of integers are exact, so
any instruction gives the same bits. We had only AMD Zen 5 to run on.

## One loop nest

Chunks, blocks, the leaves' tree, quantizing and scaling are shared. An instruction set supplies two things in `dots.h`: the order of a
block's words in a panel, and one block's dot products. The order is a pass over the block just after it is quantized, while it is in
the first-level cache. No panel changed size.

| | A's words | B's words | Tile |
|---|---|---|---|
| `avxvnni` | as for `avx512vnni` | the same | 4 x 16 |
| `neoni8mm` | two words of two lines in each vector | the same | 4 x 16, as sixteen 2 x 2 sums |
| `amx` | each 16 words transposed | as for `avx512vnni` | 16 x 32, in two tile registers |

`samebits kernels` on one core of a busy Zen 5 machine, three runs, in GOP/s with packing included:

| | 1 | 2 | 3 |
|---|--:|--:|--:|
| `avx2` | 134 | 119 | 93 |
| `avxvnni` | 271 | 203 | 196 |
| gain | 2.0 | 1.7 | 2.1 |

Nothing was timed on Arm or with AMX.

## Choices for AMX

These were made without the hardware. [The kernel that replaced this one](amx.md) was measured on it.

These were reasoned, not measured.

- **16 rows.** The vector tile has 8, which would load B twice as often. A float tile of 16 rows would spill, so the `amx` build has
  only int8 products and their packing, and takes every other loop from `avx512vnni`. Threads now split a product's rows by 16 everywhere.
- **No bf16.** TDPBF16PS doesn't add in our order. `avx512bf16` could have supplied the other loops, but then a fault or slowness of
  VDPBF16PS would cost AMX too.
- **Ragged blocks.** A tile is 64 values deep, and blocks are padded to 16. Padding to 64 would change the panels' size, and loading
  another tile configuration clears the registers. So the last 16 to 48 values go through VPDPBUSD.
- **What is left.** Each block of 128 values ends by storing the tiles and scaling 32 vectors, and the next block's products don't overlap
  that by design. Expect well under AMX's peak. With the hardware, try 32 rows and two sets of sums first.

## Testing without the hardware

Replacing the tile instructions with C functions at compile time would test another binary, and miss a wrong operand order in the
assembly. Instead `tests/arithmetic/amx_model.c` is preloaded. It catches SIGILL, decodes the instruction and carries it out, and it answers
`arch_prctl`. So the shipped module, the permission request and the probe all run. The model and the kernel come from one reading of
Intel's manual, and could share a mistake. That is why the probe at import compares bits on the real processor, and drops `amx` if they differ.

The probe ranks `amx` and `neoni8mm` by measured speed too, so a kernel that was tuned blind isn't preferred where it is slower.
