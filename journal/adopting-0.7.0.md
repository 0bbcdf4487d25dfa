# Adopting 0.7.0, as a new team would

A helper who wrote none of it followed `docs/guides/spot-fleet.md` before reading any source or other page, and then tried every
reader on files as people save them. It is a model, not a person.

## What was typed

The wheel from `make wheel` went into a fresh virtual environment (46 s, 489 MB). The bucket was a MinIO of our own. The text was
517 READMEs and release notes of Debian packages, 3.1 MB, as three training files and one held-out file. The model was distilgpt2,
with 16 steps of 18 rows of 64 tokens and `held_out = 6`. Each host had one core of a busy machine, so the times say nothing of speed.

```sh
pip install "samebits-0.7.0-cp311-abi3-manylinux_2_34_x86_64.whl[hf,s3]"
samebits prepare "s3://my-bucket/text/train-*.jsonl" --out s3://my-bucket/tokens/train.npy --tokenizer distilbert/distilgpt2
samebits init --fleet job.toml
samebits plan job.toml --hosts 3 --cores 1 --memory 2 --preemptions 200 --price 0.12
samebits join job.toml --run s3://my-bucket/runs/first --address 127.0.0.1   # three times; one got SIGKILL after step 3
samebits join --run s3://my-bucket/runs/first --address 127.0.0.1            # its replacement, with no config
```

Then came the guide's sections 5 to 7, word for word. `--notices` was left out, since there is no cloud here.

- The job went from 3 hosts to 2 and back to 3, and redid no step. The loss fell from 4.44 to 3.80.
- The signed replay of two stretches was equal, and `report` listed the other two as not covered.
- `verify` tied the export to step 16. On the same 64 held-out rows, transformers gave the export a loss of 4.373 in fp32, and
  `eval` gave 4.379 in the run's `int8-full`.

A job of this size runs in lockstep. The fleet's step wants 32 TFLOP for each host in a step, which is minutes for one core. So a second run
lowered the thresholds in `fleet/choice.py`, as the guide's test does, which a user can't. It had the mended wheel, tokens from
three `--part`s, a SIGKILL after step 2 and a join. It stayed in one generation, and its seven digests were those of the first run.

## Stumbles

| What happened | What changed |
|---|---|
| We changed the recipe's model, and kept the tokens that SmolLM2's tokenizer had made. **It trained, with no word,** from a loss of 9.30 where the right tokens give 4.44. | `plan`, a new run and `eval` refuse such a file. See below. |
| `--out s3://my-bucket/tokens/` wrote an object called `tokens`. **MinIO then listed nothing under `tokens/`,** so the run's data seemed gone until that object was deleted. | No output takes the name of a bucket's folder, and no option for a file takes a name that ends in a slash. |
| `prepare s3://my-bucket/text/` said that no file matches. | It says that this is a folder, as on a disk. |
| The guide had no command to install with, named no variable for MinIO, and used an extra that its first lines left out. | It has all three. |
| The guide said that the layout should be "on the fleet's step", which no small trial is. It didn't say how to try several hosts on one machine, or that training waits for `min_hosts`. | It says so. |
| Fewer steps no longer fitted the recipe's schedule. The error was clear. | The guide mentions the schedule. |
| `plan` printed "5.95e+03" epochs. | It prints 5,950. |

About 40 other mistakes were tried: wrong buckets, keys, patterns, fields, parts, config keys, run names and key files, and outputs that exist.
Each got a message that named the cause, but for those under "Left as it is".

### Tokens of another tokenizer

A `.npy` file didn't say what made it, and GPT-2's vocabulary is larger than SmolLM2's, so every range check passed. The same goes for
bytes, which `prepare` writes if `--tokenizer` is forgotten. `prepare` now ends the header with a comment that NumPy ignores, as it did for masks.
The header is no part of a fingerprint, so no digest moves. The choices for that mark were reasoned, not measured:

- The tokenizer's name differs between a hub name and a folder, and between a base model and its chat model, which share tokens.
- A hash of its files or its whole vocabulary changes when a token is added, which leaves old files right.
- The tokens of a fixed sentence depend on what each release of transformers makes of the files.
- **The ids of 30 common pieces** have none of these faults. The mark can't tell two vocabularies apart that agree on all 30.

A file with no mark, from an earlier release or another tool, is not checked. Nor is a run that has begun.

## Readers

`variants` wrote 669 files. Each row with two places ran once from each.

| Reader | From | Variants | As expected | Refused | Other result |
|---|---|---|---|---|---|
| config | disk, bucket | 28 | 18 | 10 | 0 |
| `prepare`: text and JSON Lines | disk, bucket | 68 | 30 | 7 | 31 |
| `prepare`: pairs, chats | disk | 62 | 26 | 17 | 19 |
| `prepare`: token lists in JSON Lines | disk, bucket | 20 | 10 | 10 | 0 |
| the same, converted to Parquet | both in one command | 20 | 9 | 3, and 8 that pyarrow couldn't convert | 0 |
| `score` | disk | 68 | 29 | 7 | 32 |
| `score`: JSON Lines | bucket | 45 | 22 | 5 | 18 |
| `eval` | disk, bucket | 68 | 43 | 7 | 18 |
| `generate --chat` | standard input | 11 | 8 | 1 | 2 |
| receipt | disk, bucket | 32 | 13 | 19 | 0 |
| signers | disk, bucket | 10 | 9 | 1 | 0 |
| private key | disk | 11 | 10 | 1 | 0 |

With one exception, the other results are of variants that change the text itself, as a no-break space does, and a corpus must keep those.
For 57 of `prepare`'s text variants, we compared the tokens with the text that Python reads from the file, and all were equal.
The exception was a conversation with old Mac line ends, which became one turn. It was also refused under an ASCII locale. A pipe is now read as any text file is.

`variants` writes no binary formats. So we wrote 95 by hand, and read each from a disk and from a bucket: 46 Parquet files, 25 Megatron pairs and 24 NumPy
or bare files. 54 were right, and 35 were refused with the cause. Six Parquet files gave something else:

- In three, `attention_mask` or `labels` was a string or bytes, as after a trip through CSV. It was ignored, so padding and prompts were trained on.
- In two, `input_ids` was a string such as `"[5, 17]"`, and its digits were tokenized as text.
- In one, a row's `attention_mask` was null. That row is kept whole, which we hold to be right: it is how a table says that a row lacks a field.

The first five are now refused. A field beside tokens must be a list, unless it is a class in `labels`, and a field whose name ends in `ids` or
`tokens` may not be a string of numbers. Reading the code showed a seventh: beside tokens of Parquet's JSON type, `labels` was never read.

## Left as it is

- **A file is not searched for its own held-out rows.** Our corpus had its last document several times. As three parts it was refused, and as one
  file it trained, and logged a held-out loss of 3.12, against 4.38 on other text. The reference promised more than that, and now states the limit.
- A refused start leaves the cached hashes of the base model in the run's folder, and nothing else.
- `--run` may be a folder that has other files, even a bucket's root.
- A host that is stopped before step 1, while it waits for others, says that it couldn't read the log. It can't tell an empty log from a lagging view.
- An error in a config from a bucket names its cached copy, whose path ends with the object's name.
