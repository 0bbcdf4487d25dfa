# Integer sums without bias

**Decisions:** each step draws its offsets. A gradient of zeros leaves the quanta alone. The optimizer's moments bound each row's quantum on both sides. The key is `unbiased_sums`.

## Offsets

A term rounds without bias if its offset is uniform. A step's error is smallest if the offsets cancel. Both hold if a parameter's offsets are evenly spaced, and each step shuffles and shifts them.
An offset for each element would need other kernels. So all elements of a term share one, and a step in which only some leaves have a gradient errs a little more or less as a whole.

## Quanta

The range is 31 bits, and three needs compete for it.

| Need | Rule |
|---|---|
| A reward may come after many steps without one. | A parameter whose terms are all zero keeps its quanta. |
| It may come after many steps with a tiny penalty. | A row doesn't fall under what leaves room for 1,024 times the term that its moments remember. A row of zeros stops at 2^-8 of the peak. |
| AdamW needs each weight's own gradient. | A row's quantum is at most twice its smallest remembered term. |

The moments are already state, and their owner sets the quanta. So there is no new state and no new message, and a fork of an earlier run can take the new rules.

A quantum for each column was weighed and not built. It would serve small inputs in fewer bytes, but needs a reduction across owners in every step.

At first, zeros never moved a quantum. A gradient that dropped to a millionth for good was then rounded away for all of the 80 steps that were watched.
The second try let quanta fall in any step whose loss wasn't 0, which [was a wrong guess](bugs/integer_sums_take_no_gradient_for_a_small_one.md).
Now the kernels tell exact zeros from rounded ones, and after the second kind the quanta fall by a 64th. That finds such a gradient in about the time that AdamW takes to forget the old one.

Two limits remain, and each can only be traded for the other. A quantum is fixed before its step's terms are known, and two steps before with the delay.
A gradient that has dropped for good and a tiny penalty between rewards have the same past. A faster fall would serve the first, and cap the second's next reward.

- After a sudden drop by 10,000 or more, the sums are unbiased but noisy for up to hundreds of steps. Their error is no larger than it was before the drop.
- A row without any recent gradient has room for `cap / 256` times the parameter's last peak at most. A far larger step is capped there, and reported as `saturated`.

Only computing such a step again with other quanta would lift both. The guide's bound has both exceptions.

## How it learns

`experiments/unbiased_sums.py` trains a Llama of 71,000 parameters on bytes, for 300 steps of 8 leaves. These are the mean training losses of the last 50 steps, for seeds 0 to 2.
With sparse rewards, about one step in five has a gradient, and the loss is the unweighted one. The preference task uses each weight twice, and rejects a text with two pairs of bytes swapped. It begins at 0.693.
It shows that drawn offsets learn as float sums do, but hardly tells them from fixed ones. A first version, which rejected reversed text, ended under 0.01 with every rule.

| Task | Optimizer | Float sums | Fixed offsets | Drawn offsets | Bits a value, fixed and drawn |
|---|---|---|---|---|---|
| language | AdamW | 2.641, 2.696, 2.679 | 2.572, 2.697, 2.665 | 2.629, 2.686, 2.705 | 5.9, 5.5 |
| | Muon | 2.498, 2.492, 2.503 | 2.507, 2.495, 2.507 | 2.503, 2.496, 2.508 | 5.9, 5.4 |
| | Muon, delayed | | 2.510, 2.497, 2.514 | 2.508, 2.503, 2.513 | 5.9, 5.5 |
| sparse rewards | AdamW | 3.344, 3.408, 3.391 | 4.159, 4.133, 4.063 | 3.340, 3.404, 3.399 | 25.5, 5.8 |
| | Muon | 3.140, 3.229, 3.255 | 4.557, 4.452, 4.459 | 3.138, 3.228, 3.259 | 25.5, 5.6 |
| | Muon, delayed | | 4.191, 4.408, 4.440 | 3.134, 3.229, 3.263 | 25.5, 5.6 |
| preference | AdamW | 0.249, 0.258, 0.250 | 0.256, 0.265, 0.261 | 0.257, 0.259, 0.250 | 6.7, 6.3 |
| | Muon | 0.222, 0.229, 0.230 | 0.222, 0.228, 0.230 | 0.222, 0.228, 0.229 | 6.6, 6.3 |
| | Muon, delayed | | 0.222, 0.227, 0.231 | 0.222, 0.227, 0.231 | 6.6, 6.3 |

## What it costs

- **Bytes.** DistilGPT-2 with AdamW and 4 leaves took 4.30 bits a value in steps 17 to 20, and now 4.40. A row with an input that is always zero gets the finest quantum, and takes several times that.
- **Time.** Setting the next quanta takes 0.53 ns a value under AdamW, where it took 0.35. A Llama of width 1,024 and 2 layers, in int8 with 4 rows of 1,024 tokens, took a median of 6.93 s a step on 0.5.0
  and 6.91 s with these rules. That was the reference trainer on one core with AVX2, in three alternate runs each, which ranged from 6.91 to 7.31 s and from 6.72 to 7.78 s.
- **Each row's largest value.** With 4 rows of 512 tokens, three alternate runs took 3.55, 3.82 and 3.82 s a step before the kernels recorded it, and 3.76, 3.79 and 3.78 s after.
  A first version, with only a flag, was timed on a noisier host: 3.83, 3.61 and 4.77 s before, and 4.51, 4.16 and 4.65 s after.

## A lead that didn't repeat

The tester of clients saw Muon end worse with integer sums in two of three seeds, from a head of 1e-6. Over ten seeds of a like three-layer network, the mean loss was 0.115 against float sums' 0.114, and no seed differed by over 0.006.
