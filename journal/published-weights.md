# Published weights, and running a trained model

## Settings: refuse what we don't know

A list of settings to refuse goes stale with the next model, and a stale list computes the wrong
function without a word. So each key of `config.json` must be taken by name, or be on a short list of
keys that only label or tokenize. The cost is a false refusal now and then: SmolLM2 alone has three
keys that transformers never reads. `model.ignore` is the way past one.

Matching by name had two silent failures of its own, which are now tests. A user's model that held
the published one as `self.base` matched no name, and started from random weights. And a Llama whose
layer a script had replaced would have been exported with a plain Llama's `config.json`. Weights are now fitted to the
traced model, and a stored graph counts as built in only if tracing its table again gives the same nodes.

## How close to transformers

I first allowed gradients to differ from transformers' by 2e-4 of a tensor's largest value, and
SmolLM2 failed at 5e-4. To see whose error that was, I compared both with transformers in float64, on
2 x 24 tokens. The table has each tensor's largest error over its largest value.

| | median tensor | worst tensor |
|---|--:|--:|
| samebits, fp32 | 4.2e-5 | 4.5e-4 |
| transformers, fp32 | 3.7e-6 | 6.8e-5 |

So it is ours, about ten times PyTorch's. It enters in one product, the output layer's input
gradient, which sums over the vocabulary. SmolLM2's nine heads give a grain of 3, so each leaf is one
chain of 16,384 terms, most of them tiny beside the target's. That product alone is off by 7.7e-5;
with 48 leaves it would be 4.0e-6, and PyTorch's is 8.0e-7. The order was left alone, since one
bfloat16 rounding is 4e-3. The test allows 1e-3 for SmolLM2, 2e-4 for distilgpt2, and 5e-5 for
small ones, where a wrong formula can't hide.

That one product is off doesn't show that nothing else is, so `experiments/gradient_error.py` swaps it
on both sides, with no mask this time. The whole gap moves with it.

| | median tensor | worst tensor |
|---|--:|--:|
| samebits | 4.0e-5 | 5.4e-4 |
| samebits, with the output layer as 48 products | 4.4e-6 | 8.9e-5 |
| transformers | 3.6e-6 | 6.8e-5 |
| transformers, with our three chains in that product | 3.8e-5 | 5.6e-4 |

So it is the canonical order, and no bug. Arithmetic version 1 is frozen with it. A later version should
cap a chain's length, whatever the grain. We have not measured any effect on training.

## Eval and generate don't use the trainer's ranks

A training rank holds moments, gradients and exchange buffers, which is four or more times the
weights. Inference loads one working copy and forks ranks that only read it. The first version had each
rank load its share into shared memory and meet at a barrier. Loading before the fork is less code,
and private memory gets huge pages, which shared memory by default does not.

Prompts were first padded to the longest in their batch, and sorted by length to limit that. Our
benchmark's prompts were all of one length, which hid the cost: 32 prompts with Zipf's lengths, 5,500
tokens in all, took 19 s to prefill as 48,000. A program for each slot would read the weights once
for every short prompt. So new tokens now lie end to end in one row, and only attention goes prompt by
prompt. That also lets a waiting prompt take a slot as soon as it is free.

A prompt's random numbers are keyed by its tokens and not by its place in the list. Otherwise adding
a prompt would change the others' text. Sampling weights are integers, so their sums need no order.

## Speed

All figures are probes on a shared machine. One prompt is bound by reading the weights, and the first
version lost to transformers on one core in fp32: 12.7 tokens/s against 18.7. Nearly all the time was in
products with one row, which packed each weight before using it once. With a product that uses weights
as it reads them, and huge pages, the same command gave 32.0 against 15.8. The peer's own two figures show
the noise. Storing the weights transposed for decoding was planned, and turned out not to be needed.

Most comparisons on several cores were spoiled by other load, and in our favour. On 8 busy cores we were
4 to 17 times faster, but transformers was then slower than on one core, probably because its threads
wait for each other at every product, while ours go on without one that has no core. Those ratios say little about a quiet
machine, so the docs have only the runs on nearly idle cores. Compiling the peer with a static cache took 150 s, and its one run was as spoiled.

In single runs on 8 cores, threads beat TP for one prompt (112 against 66 tokens/s with TP 3), and
for 64 prompts eight replicas beat two (2,086 against 1,436). For 16 prompts the layouts tied, so the
default gives a replica to every 16.

Transposing a published matrix in strips of 16 rows takes 26 ms for 33 MB. Strips of 64, my first
guess, take 59 ms, and NumPy's plain copy 130 ms.

## Timing everything but training

Timing each command from launch had flattered us, because transformers spends 3 s on imports. From a
running Python, one token from a short prompt took us 1.2 s, and transformers 0.3 s with loading.

These are medians and ranges of three alternating runs of commits `86dacb3` and `27b89dc`, in seconds, on
8 cores of an idle machine with AVX2. The model has SmolLM2's shape and random weights. Logits were equal.

| Task | Before | After | What changed |
|---|--:|--:|---|
| first token, 16 prompts of 32 to 512 tokens | 7.4 (6.9-7.4) | 2.0 (1.9-2.3) | no padding |
| first token, one prompt of 32 | 1.9 (1.5-2.0) | 0.7 (0.7-0.8) | the file was hashed twice, and compared only with itself; parts now fit the cache |
| first token, one prompt of 2,000 | 3.9 (3.5-4.0) | 2.6 (2.4-2.7) | the same, and pieces of 512 tokens, not 128 |
| first token, from a run | 2.5 (2.1-2.6) | 1.6 (1.5-1.6) | each parameter had searched every shard for its blocks |
| `export` | 2.3 (2.0-2.4) | 1.7 (1.7-2.0) | the same |
| `replay` of 100 tiny steps | 4.2 (3.9-4.2) | 2.9 (2.8-3.1) | a rank for each core, not one rank with threads |

Reading four tensors ahead of `export`'s writer, on threads, gave 0.9 to 1.7 s against 1.1 to 1.7 s in
probes, and was dropped. Loading a checkpoint on four threads is hardly faster than on one, either.
A model that stays loaded between calls would close the gap for short requests. It needs ranks that
outlive a call, and was not built.

The timing found a bug too. `replay` dropped `data.tokenizer` and read text as bytes, so it told every
run that had trained on text with a tokenizer that its data differed. Its tests had used token files.
