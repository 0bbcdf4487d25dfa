# Integer sums ruined the gradient of a layer that is used many times

**Found by:** a model that tested the arithmetic (`arithmetic/integer_sums_ruin_the_gradient_of_a_shared_layer`).

**How it showed:** For a layer that was applied 24 times, the gradient erred by 256% of its mean magnitude. Every layout
agreed on it, and nothing was reported.

**Cause:** Each use is rounded by itself, but all uses of a leaf had one offset, and the quantum was sized for one
rounding a leaf.

**Fix:** With the spec's new key `use_offsets`, every term has its own offset, and the quantum is sized for all terms.
Stored runs lack the key and keep their bits, and so do new ones that share no parameter. The order of the offsets
matters. In a simulation on recorded gradients of that model, with 8 leaves, the error was 127% of the gradient's norm
before, 20% with a leaf's uses numbered in a row, 7% with them evenly spaced,
and 2.6% with each use turned on by the golden ratio, which was built. More than 16,384 terms
are refused for new runs, as by the formula the quantum's floor then begins to set the error. The tester also saw errors
of 36 to 48% in a small Llama's embedding and head. We got 9 to 245% by the same measure, the root mean square over the
mean magnitude, but 3.5 to 6.6% of the norm. Most of their rows are nearly zero, so that measure is large for any
rounding that follows the rows' sizes. The guide now says which measure it means.

**Test:** `tests/training/test_shared_parameters.py`, and the frozen run in `tests/frozen/use_offsets`.

**Cost:** A new spec key, which earlier releases refuse. New runs with tied or shared weights have other bits than with
0.3.0. Medians and ranges of three runs, alternated with 0.3.0's, on 32 idle AMD EPYC vCPUs: `benchmarks/small.toml`,
tied, with integer sums and a batch of 16 on 8 ranks, took 252 ms a step (233 to 252) against 240 (231 to 246). That
includes the new spot checks of integer sums.
