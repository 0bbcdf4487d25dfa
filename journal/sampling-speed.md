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

## A second round

These ran on four Zen 4 cores, with a load of 40 to 100 on the machine's 32. [The benchmarks](../docs/benchmarks.md#generation) have the new times of
`experiments/command_times.py`. Old and new code gave the same output in each case. The worst gap was a chat's turns.

### Only the end of each prompt

An answer's start depends only on its prompt from the last mark on. `data/template_ends.py` finds the loops whose iterations can't affect anything later, and makes those
skip all but their last two. If that end lacks the mark, the whole prompt is rendered as before. Eight chats of 1,000 exchanges went from 57.6 to 6.3 s, of which 2 s are the tokenizer's gain.

- A loop that sets a `namespace` is left whole. Each tool call, and each thought that the template drops, still takes a rendering. Marking all calls at once would be linear,
  but I couldn't prove that it finds the same places.
- A slice of the messages and a NumPy pass over the marks remain for each answer. They are quadratic too, with a far smaller constant.
- One thing can differ. A template that raises in a skipped iteration of a prompt, and not for the whole chat, is no longer refused.
  That stays: the prepared text is the whole chat's, which the template accepts. A second model compared 40 random chats on each of 220 published templates
  and 16 odd ones, before and after. The text, targets and refusals were equal but for the one template written to raise so.

### The tokenizer's answer on disk

The key has every file beside `tokenizer.json`, the sizes and times of all files of transformers and tokenizers, every package's version, and their variables. Computing it takes 0.05 s.
A tokenizer among 200 data files of 60 MB took 51 s to load, though, so a folder with over 256 MiB to hash now gets no entry.
Preparing one line went from 3.5 to 1.4 s, a first token from `load` from 5.9 to 3.5, and from the command from 7.8 to 6.3.

The command is slower than `load` since the tokenizer's and tqdm's threads forbid a fork. So it starts a second interpreter, which builds the tokenizer again, and gets the weights through a socket. That is the next gap.

### A token

One core reads 24 to 26 GB/s here, and the thin product 15 to 22. Four threads got 25 to 33 of 52 GB/s in row-parallel layers, where each reads a strip of every row, and 19 in the
smallest matrices. Python's own calls took about 2.5 ms of a token's 13.

| Change | By itself | Kept |
|---|---|---|
| Threads keep groups of heads whole unless half would idle. Four threads had each read up to two of the three groups | at 4,096 tokens, 17.2 to 13.8 ms, together with the strips below | yes |
| A draw sums groups of 512 weights, and one sequence writes its keys through a slice | 9.8 against 10.1 ms, and at 4,096 tokens 16.7 against 15.3: within the noise | yes |
| Asking for contiguous lines in the order of their addresses | 15.1 to 15.9 GB/s at a depth of 2,048, but 20.5 to 18.4 at 576 | no |
| Pairing two rows of bfloat16 with one load each | 14.9 to 18.8 GB/s at a width of 2,048, but 22.2 to 19.3 at 576, and attention lost 9 to 16% | no |
| Strips of at least 512 columns for a thread's step | 9.2 against 9.4 ms | no |
| Prefetching to the first level | about half the speed | no |
| Prefetching up to four times as far | nothing | no |

`experiments/thin_prefetch_in_order.patch` has the third to the fifth. The pairing may be worth another try on a large model.
`experiments/thin_kernel_times.py` gave the GB/s. Use it with one thread, since each build has its own spinning pool.

In the end a short prompt's token took 12.0 ms (9.8-13.1) against 10.7 (8.8-11.5) before, and one after 4,096 took 13.7 (12.4-19.3) against 19.0 (17.9-22.6).
That is 50% and 59% of the roofline, so **the goal is still missed**. My guess that the transposes are the limit was wrong: the layers without them are the slowest.
Next, let threads take a row-parallel product's leaves in place of its columns, and join the products that share an input.

## A third round

These ran on four Zen 4 vCPUs of a busy machine, at times with a third of their time stolen. Differences under a third are within the noise.

### Tool calls, thoughts and namespaces

Milliseconds of processor time to find the answers of one chat, in two runs, with the published templates that the trl package carries.
A chat has 200 exchanges or calls, and for Gemma 4 it has 50.

| Template | Chat | Before | Fewer renderings alone | Quicker look-ups alone | Both |
|---|---|--:|--:|--:|--:|
| Qwen2.5, Llama 3.1, Gemma 3 | plain | 20-36 | 23-39 | 19-35 | 20-33 |
| Qwen2.5 | calls | 1,228-1,294 | 41-68 | 895-900 | 27-42 |
| Llama 3.1 | calls | 1,027-1,029 | 56-60 | 864-874 | 42-49 |
| Qwen3 | plain | 276-459 | 391-511 | 169 | 171-193 |
| Qwen3 | thoughts | 994-1,312 | 656-942 | 715-768 | 314-358 |
| Qwen3 | calls | 3,474-3,828 | 399-400 | 1,675-1,676 | 201-233 |
| Mistral NeMo | plain | 523-569 | 546-783 | 184-340 | 317-350 |
| Mistral NeMo | calls | 1,335-1,543 | 150-161 | 1,189-1,440 | 158-162 |
| Gemma 4 | plain | 584-598 | 482-674 | 183-304 | 296-311 |
| Gemma 4 | calls | 1,911-1,962 | 584-1,028 | 748-1,228 | 381-384 |

- **All calls share one rendering** if the text without their marks is the chat's text. That is the test that the messages' marks already pass. Otherwise each call gets its own, as before.
- **A dropped thought** is sought in the end of the text first.
- **Look-ups.** Jinja's sandbox raised and caught an error for each `message.role`, and judged each `loop.index` anew.

Eight random chats on each of 220 templates gave the same text and targets (1,053) or the same refusal (707) as before.

**It is still quadratic where a loop sets a `namespace`,** as in Qwen3 and newer Mistrals. For Gemma 4 it is cubic, since one rendering is quadratic already.
Rendering only the last few messages would be linear, but it guesses that the earlier ones don't matter.

### Inputs that nobody had timed

I timed 19 calls of a loaded model with small, large and uneven inputs, and profiled the command. Old and new code took turns, three times, and gave the same output.

| Case | Cause | Before, s | Now |
|---|---|--:|--:|
| 16 tokens for each of 32 prompts, with top-p 0.9 | It sorted nearly the whole vocabulary. It now leaves out what can't be in the nucleus | 1.96-2.31 | 1.15-1.19 |
| 8 tokens after one prompt of 2,000 and 31 of five | All caches had the longest one's size. The peak memory went from 2,040 to 770 MiB | 3.04-5.49 | 1.78-1.92 |
| the command's first token, from published weights | They came through a socket, in 1.0 to 2.7 s, where reading takes 0.2 | 5.42 (5.33-7.55) | 3.94 (3.52-6.34) |
| the command's score of one text | the same | 4.38 (4.23-4.55) | 3.59 (3.40-3.63) |

Sorting the weights as float32 was tried first. A draw from peaked logits went from 1.2 to 1.1 ms with that, and to 0.3 with fewer weights. Flat logits take 2.2 ms either way.

A run's checkpoint still comes through the socket, and the command still starts a second interpreter, for 1.4 s. A long prompt after a replica's first 32 still sizes all its caches.
Scoring 2,000 choices of one token takes 4.4 s, since each computes the same logits.

### The thin product again

Of 10.5 ms in a token's calls, products took 8.6, at 19 to 39 GB/s. Reading alone took 3.8 ms and a token 9.1 in the same minute, which is 42%. **The goal is still missed,** and nothing here was kept.

| Change, on one thread | GB/s |
|---|---|
| Transposing with shuffles within lanes (`experiments/transposes_within_lanes.patch`; timed, with no check of its bits) | 18.6 to 20.5 and 19.9 to 21.2 in column-parallel layers, but attention 15.1 to 13.2 |
| Bands of 32 lines, for two independent chains | 18.6 to 13.4, and 19.9 to 17.6 |
