# What is left in the kernels with the same bits

**Decision:** a decoder's one row is quantized with lanes along it. The 9B leaf and Muon stay as they are: what I tried there gained under 5%, or nothing.

The machines were a crowded Ice Lake with VNNI, and a Zen 3. **Neither has bfloat16 instructions,** so nothing here was timed against PyTorch's bf16, and nothing on Zen 4, Zen 5 or AMX.
Five machines were borrowed in the hope of one, and the four that said what they were had Zen 3. [The benchmarks](../docs/benchmarks.md#published-models) have the figures that hold.

## The 9B leaf

On Ice Lake, beside busy hyperthreads, the int8 tile ran at 320 to 390 GOP/s with both operands packed. That is the yardstick here.

| Part, in `int8-max` | Measured | What bounds it |
|---|---|---|
| attention forward, 8,192 tokens and heads of 128 | 1.97 ns a score | |
| attention backward | 5.16 ns | Its products need 175 vector instructions for 16 scores, and all else about 45 (counted). |
| the products in both | 70% of their time, at about 370 GOP/s | the tile's own rate |
| packing along lines; across them | 0.36 to 0.47 ns a value; 0.5 to 0.9 | memory: it moves 3 bytes a value, and a core reads 7 to 8 GB/s |

I expected the backward pass to be bound by its 15 MB of scratch memory, and packing by rows of 8,192 bytes that share cache sets. But attention's products run as fast as any, and padding the rows gained packing only 15%, which is 1% of a leaf.
So attention could gain at most 30% of its own time, if all but its products were free. No change was made. More needs other bits, or memory for the 14% that is computed twice.
Zen 4 has a smaller second-level cache, and may differ.

## Muon: failed

In a fleet's tiles one core had 218 GOP/s of useful work on 14,336 by 4,096. The last product ran at 268, and the two symmetric ones at 193 and 163.
Their strips of 128 rows read all of the right operand from memory, and pack the left one again for each 1,024 columns. Alone, a product of depth 14,336 went from 275 to 308 with 384 rows, to 318 with its left operand packed, and to 345 with both.
So [the patch](experiments/next_precision/muon-both-packed.patch) packs both operands once, and joins three strips past the diagonal. But the packing only moved, and whole iterations hardly gained.

| Seconds | As kept | Left packed | And strips joined |
|---|--:|--:|--:|
| an iteration of 8,192 by 3,072 on an Ice Lake core, the median of five in turn | 0.749 | 0.788 | 0.729 |
| of 3,072 by 3,072 | 0.355 | 0.357 | 0.343 |
| of 1,024 by 4,096 | 0.047 | 0.046 | 0.048 |
| all of the first on eight Zen 3 threads, the best of each of three runs in turn | 1.86, 1.61, 1.51 | | 1.71, 1.48, 1.58 |
| all of the second | 0.78, 0.72, 0.74 | | 0.97, 0.68, 0.85 |

With a lockstep rank's smaller tiles, packing the left operand gained 2 to 5%. AMX multiplies four times as fast and packs no faster, so try the patch there.

## Decoding: a lone row

Packing has a lane for each of 16 rows, so one row cost as much as 16, and most of it went through the path for edges. That was 14% of all samples in decoding SmolLM2-135M, beside 26% for the tiles.
`rotate_line` rotates along the row instead, and hands copies of it to the usual `quantize`, which knows each processor's layout. Packing is now about 2%.

| | Before | After |
|---|--:|--:|
| GOP/s of one row by 2,048 by 64 columns, on Ice Lake | 9.7 | 23.4 |
| by 256 columns | 22.2 | 33.6 |
| by 2,048 columns | 25.1 | 27.4 |
| tokens/s of 135M on eight Zen 3 cores, in turn | 90, 104, 85 | 102, 115, 114 |
| of 1.1B | 21.8, 26.7, 24.6 | 26.8, 28.1, 28.9 |
| of 1.1B on two Ice Lake cores | 9.0, 9.8, 9.7 | 10.7, 10.4, 11.6 |

llama.cpp was run by `llama-batched-bench -t 8 -fa on -npp 512 -ntg 96 -npl 1` on Zen 3. On Ice Lake, a loop over `llama_decode` did the same work.

### AVX2's weights in bytes: not kept

AVX2's panels have 16 bits a weight, so a token reads twice llama.cpp's bytes, and both read about 60 GB/s. [This patch](experiments/next_precision/avx2-right-in-bytes.patch) keeps the right operand in bytes, and widens it in the tile.
[An inner loop](int8-products.md#avx2) had shown no cost, but whole products do. Training matters more, so it stays out. Two layouts would serve both, for a flag in every product.

| Zen 3, in turn | Without | With |
|---|--:|--:|
| GOP/s of one token's product | 15 | 20 |
| GOP/s, the geometric mean of 22 products | 106 | 100 |
| seconds a step of one layer of `layers` | 1.58, 1.56, 1.52 | 1.65, 1.60, 1.56 |
| tokens/s of 1.1B; the first column lacks the lone row's gain too | 19.4, 20.8, 23.2 | 28.2, 23.1, 31.9 |

Under `avx2` on Ice Lake, large products lost 6 to 15%.

**Not built:** an Ice Lake core read memory at 6.8 to 8.0 GB/s in one stream, with or without prefetches, and at 9.2 to 10.1 in eight. A tile of one row reads one stream, and is most of a 1.1B model's token. Taking several panels at once should gain up to a third there.

## The start of an import

`from_torch` took SmolLM2-135M to its first step in 25.4 s on eight Zen 3 cores, and `pretrained` in 6.8. I guessed that OpenMP's spinning threads fought [the forks that export](import-time.md).
With `OMP_WAIT_POLICY=passive` the times were 26.1 and 6.3, so on idle cores they don't. The goal is still missed, and nothing was changed.

## The precisions in turn

These lines ran for each precision, the first on Zen 3 and the second on Ice Lake:

```text
call_times.py benchmarks/shapes/layers.toml 16 16 model.layers=1 model.vocab=4096
call_times.py benchmarks/shapes/layers.toml 1 1 model.layers=1 model.vocab=2048 model.dim=1024 \
    model.heads=8 model.kv_heads=2 model.ffn=2816 train.max_tp=2 train.batch=1
```

On Zen 3 they ran beside the LoRA and held-out benchmarks, each on its own cores, and all slowed each other. One run of `int8-max` came after the others had ended, and took 1.59 s. The benchmarks' table leaves it out.
For the same reason our better held-out pass, 248 tokens/s, had an easier machine than PyTorch ever had. Like for like it is 176 against 138 and 174, and LoRA is 153 against 78 and 90.

## How `int8-max` learns, with its centres

These repeat [the earlier runs](next-precision.md#how-it-learns) of `experiments/next_precision/learning.py`, in the real bits. The corpus had only eight of its packages, so the losses can't be compared with those:
dict-gcide, dict-foldoc, dict-jargon, anarchism, postgresql-doc-15, sqlite3-doc, r-doc-html and python-django-doc.

| Held-out loss, from seed 0 on | bf16 | `int8-max` | |
|---|--:|--:|---|
| 2 layers of 128, 10,000 steps | 3.9348, 3.8530, 3.8802 | 3.9387, 3.8632, 3.8813 | 0.13% higher; at worst 0.26% |
| distilgpt2 from 3.6017, 20 steps | 3.4599, 3.4621, 3.4926 | 3.4599, 3.4625, 3.4937 | 99.6% of the drop; by seed 100, 99.7 and 99.0% |

Rows have 256 tokens, so only about half of the queries see a whole band. Nothing wide was trained for long: `simulate.py` still has not run on a GPU, as none could be had.
