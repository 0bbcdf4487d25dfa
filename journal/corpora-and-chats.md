# Preparing corpora and chats

Public corpora ship as Parquet and `.jsonl.zst`, and fine-tuning data as lists of messages. `prepare` refused all three.

## Readers

pyarrow reads Parquet and Arrow. For zstd we took Python 3.14's module and its backport: it has `gzip`'s interface, raises on
a cut file, and takes the 2 GiB windows that some corpora use. We compared no other library.

## The assistant's turns

transformers gives a mask only for templates with `{% generation %}` tags, and SmolLM2's has none. Searching the text for each
answer fails when a template trims it or the user said the same words. So a turn is what a message adds to the generation
prompt before it. A template that writes the last turn differently, as Qwen3's does, breaks that for the turn's end, which is then
the first end token. On 500 chats with SmolLM2-135M-Instruct, the 331,226 tokens and the mask equal transformers' with tags added by hand.

Varying the input showed one silent fault: a turn with the role `Assistant` was rendered but not trained on. It is now a bad line.

## Document boundaries

The end token gives boundaries for free in any token file, but a chat has one after every turn. So `--pack` writes a byte for each
token, which the mask's reader checks and fetches with no new code. A list of offsets would be smaller, and need a search and a reader of its own.

## Threads or processes

SmolLM2's tokenizer on Python source, 20 cores of a busy machine (load 15 to 85), one run each, so differences under a third mean little.
Seconds through the API, with the same output each way:

| Input | The tokenizer's threads | Processes | Processes that join their documents |
|---|---|---|---|
| 200 MB, documents of 3 kB | 21.1 | 16.8 | |
| 50 MB of chats | 15.5 | 7.1 | |
| 50 MB, documents of 100 characters | 14.1 | 12.7 | 5.5 |

Threads leave Jinja and all work on each document to one core. Processes alone did little for short documents, against our guess:
the parent spent 14.7 CPU-seconds on half a million of them. Joining each group's documents in the worker halved that. Inputs under 16 Mi characters
still use the threads, since processes take about half a second to start.

The whole command, beside `datasets.map` with `tokenizers` (with transformers for chats, and no mask) in 20 processes, or in one for the first row:

| Input | `prepare` | `datasets` |
|---|---|---|
| 1 MB of JSON Lines | 0.8 | 1.9 |
| 200 MB of text in Parquet | 8.4 | 15.0 |
| 50 MB of chats | 5.7 | 17.8 |
| 50 MB, documents of 100 characters | 7.7 | 5.7 |

`datasets` took from 13 to 25 s on the 200 MB in other runs. For ordinary documents the tokenizer is the limit: the workers take 137 of 142
CPU-seconds. For very short ones the limit was the parent, which decoded the JSON at about 12 µs a line.

So the parent now sends the workers blocks of raw lines. On 450,000 documents of 100 characters, its CPU time went from 4.1 s to 1.2 s, with the same
output. That was one run each on 5 cores under a load of over 100, where the workers are the limit: their CPU time went from 40 s to 50 s, and the wall time from 25 s to 33 s.
Two more pairs, in turn on 8 cores under a load of 85, took 31 and 24 s before and 18 and 23 s after. The parent took 4.8 s before and 1.3 to 1.5 s after, and the
workers 51 to 55 s either way. So only the parent's gain is established. The table above was not measured again.
