# Attention in integers

## The problem

With the linear layers in int8, attention was a quarter of a Llama's pass on rows of 8,192 tokens, and over half of the arithmetic of a block of experts.
Simulations said that it could learn in 8 bits. Nobody knew whether it would be faster, since P and dS must be quantized as they are made.

All times are from one Zen 4 vCPU of a busy machine, and are the best of several calls. Repeats differ by 5 to 10%.

## The roofline

These are cycles for 16 scores at an assumed 3.6 GHz, with heads of 128 on 8,192 tokens. A product needs 64 cycles in bf16 and 32 in int8.

| | Products alone | Measured |
|---|--:|--:|
| forward, bf16 | 128 | 154 |
| backward, bf16 | 320 | 406 |
| backward, int8 | 160 | 234 |

**The bf16 kernel was left as it is.** Its products take 85% of the forward time at this shape, and about 78% of either pass at 2,048 x 80. Most of the rest is the exponential and the rounding, which the bits fix.
[Earlier tries](attention-and-softmax.md#inside-a-step) at those gained under 5%.

## Only backward

| Option | Cycles, forward and backward | What else it needs |
|---|--:|---|
| all in bf16 | 560 | |
| **chosen:** backward in int8 | 388 | nothing |
| that, but the scores in bf16 | about 420, by count | |
| forward in int8 too | about 325, by count | a quantized cache and a second decoding kernel; scales and centres that read no later token; a packed document's loss would depend on its place |

The last two were not built. The last would shorten a step on rows of 8,192 by an estimated 3% for a Llama, and 7% for experts. It would need another name in the spec.

Backward computes its own softmax from its own rounded scores. So each row of dS still adds up to zero, and a score's error can't make a probability large.
Taking the forward pass's sums would save a pass over the scores, and lose both properties.

The sums over tokens aren't rotated. A rotation would turn the zeros of masked keys into noise, and so give gradients to later tokens and to padding.

## The error

`experiments/integer_attention.py` on 1,024 tokens of Python's documentation, with all else in float32. Each cell has the relative error of the median and of the worst weight matrix's gradient.
For scale, [int8's linear layers](int8-scheme.md) gave medians of 8.9% and 6.9%, on other text.

| | SmolLM2-135M | distilgpt2 |
|---|--:|--:|
| only rounded to bf16 | 0.66%, 1.5% | 0.23%, 1.9% |
| **chosen** | 1.83%, 7.5% | 0.92%, 2.6% |
| scores in bf16 | 1.44%, 6.1% | 0.79%, 2.6% |
| dP in bf16 | 1.83%, 7.7% | 0.88%, 2.5% |
| dq, dk and dv in bf16 | 1.34%, 3.1% | 0.62%, 2.1% |
| keys not centred | 2.46%, 6.6% | 1.84%, 11.1% |
| features not rotated | 2.57%, 10.4% | 0.99%, 4.5% |
| values not centred | 1.87%, 7.0% | 0.92%, 2.7% |
| each token's magnitude left in dout | 1.87%, 5.7% | 0.94%, 2.7% |

The last two rows show no gain from those steps. I kept them for cases that this text lacks: values that are all alike, and prompts with small gradients beside targets with large ones.
The simulation has the exact exponential, where the kernel's is good to 0.2%. Models whose scores run into the thousands were not tried, and their error will be larger.

## The speed

| Tokens x features | Backward in bf16, ms | In int8 | Gain, with the forward pass |
|---|--:|--:|--:|
| 16 x 32 | 1.8 | 4.1 | 0.55 |
| 203 x 42, not tuned to | 4.5 | 4.8 | 0.96 |
| 256 x 32 | 6.0 | 5.8 | 1.02 |
| 512 x 64 | 18.8 | 14.8 | 1.18 |
| 2,048 x 64, not tuned to | 68.7 | 53.8 | 1.18 |
| 2,048 x 80 | 77.2 | 51.1 | 1.31 |
| 3,000 x 96, not tuned to | 95.1 | 61.8 | 1.35 |
| 8,192 x 64, not tuned to | 234 | 168 | 1.22 |
| 8,192 x 128 | 474 | 273 | 1.45 |
| 8,192 x 256 | 443 | 271 | 1.38 |

Short rows lose, since each operand is quantized twice. They can't fall back to bf16: leaving out padding changes a row's length, and must change no bit.

Every gradient is held transposed, so that P and dS are always a right operand. Then the linear layers' quantizer and tile serve all five products, and the kernel has no code for any one instruction set. It doesn't use AMX.

| Change, by itself | Backward's time |
|---|--:|
| **kept:** each tile asks for the next tile of dk, dv and the kept scores | 0.87 at 8,192 tokens, 0.9 to 1.0 at 2,048 |
| **kept:** asking for the output's rows 16 ahead | 0.96 at 2,048, 1.0 at 8,192 |
| asking for the next panel of the left operand | no gain |
| asking for the next band's keys and values | 0.95 with heads of 256, and otherwise none |
| asking for the next band's queries while this one's are read | 1.0 to 1.1 |
| [asking for those rows between tiles](experiments/attention-rows-between-tiles.patch) | no gain |

Reading the queries' rows is still 7% of the time at 2,048 tokens. I took that for dropped prefetches, but neither of the last two rows cured it.
