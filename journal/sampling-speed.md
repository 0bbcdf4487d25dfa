# Shared prefixes, and the time of a token

`experiments/sampling_times.py` ran SmolLM2-135M in bf16 on three Zen 4 cores, with the trees in alternation. The machine's other cores were busy, so reading
the weights' bytes took from 3.8 to 8.7 ms over the hour. Times are in milliseconds.

## A prefix is computed once

Each column adds one change. These are the ranges of two runs.

| | 0.4.0 | [one decoder](one-decoder.md) | and prefixes |
|---|--:|--:|--:|
| eight samples of 256 tokens | 1,206-1,354 | 1,136-1,186 | 218-246 |
| a chat's next turn, after 1,000 | 914-926 | 668-923 | 67-68 |
| four choices, four times | 2,383-2,800 | 1,915-2,228 | 524-709 |
| eight threads, 32 tokens each | 2,689-3,426 | 994-1,330 | 1,051-1,211 |

Prefixes are copied between caches, not shared by a page table. So eight samples still read eight copies of their prompt's keys for each token. Sizes are
counted from the graph, not from the arrays, because all ranks of a TP group must evict alike. A recurrent state can't be cut back, so it is kept where prompts
part, at a prompt's end, 16 tokens before that, and at a completion's end.

Eight threads take twice as long as 32 passes of one batch of eight. I did not find out why.

## Attention for one token

It packed the whole cache for each token. It now uses the thin product's reader, in one call for all sequences, and threads take whole groups of heads.
I did not time those three parts apart. These are medians and ranges of three runs.

| A pass | 0.4.0 | now |
|---|--:|--:|
| reading 269 MB and no more | 6.5 (6.2-8.7) | 5.9 (5.2-8.3) |
| one short prompt | 11.4 (9.5-11.8) | 10.2 (9.7-11.7) |
| one of 4,096 tokens, which adds 94 MB | 37.9 (37.8-38.3) | 16.0 (15.9-17.4) |
| eight prompts | 18.0 (17.9-20.9) | 17.5 (16.1-19.5) |
| 32 prompts | 44.8 (39.9-53.7) | 50.3 (48.3-56.3) |
| the same, later, with log-probabilities computed in place | 49.0 (45.7-55.7) | 50.4 (45.2-50.8) |

That is 58% of the roofline for a short prompt, as before, and 50% at 4,096 tokens, from 23%. **The goal of 75% is missed.** In a single quieter run, reading took
3.8 ms and the passes 9.6 and 13.5, which is about 40%. So on three cores the kernels are not bound by memory. Under a profiler, 457 kernel calls took 8.7 of a token's
12 ms, choosing the token 0.6, writing the cache 0.5 and the log-probability 0.4. The next thing to try is the thin product, which transposes each block of weights in registers.

With one decoder but a kernel call for each sequence, eight prompts took 38 against 25 (one run).

## A chat's answers

Finding them takes a rendering of each answer's prompt, since a template may write any prefix differently. I found no way to know otherwise for an arbitrary
template, so **it is still quadratic**. But half the time went into parsing those renderings whole and searching all marks. For one chat, in two runs each:

| Exchanges | 0.4.0 | now |
|--:|--:|--:|
| 1 | 0.25 | 0.23-0.32 |
| 10 | 2.7-2.9 | 2.1-2.3 |
| 100 | 119-128 | 50-63 |
| 400 | 1,533-1,768 | 580-832 |

A linear way would have to prove from Jinja's syntax tree that the loop over messages carries no state.

## The tokenizer's start

Of 2.3 s, 1.3 go to the process that imports transformers, 0.35 to finding the files, and 0.4 to comparing and applying JSON. Without garbage collection that process took 1.72 s
(1.36-1.89) against 2.03 (1.68-2.11), in five runs. The rest needs its answer kept on disk. I left that, since the key must cover every file that transformers may read.
