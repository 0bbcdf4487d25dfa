# Files that only look bare, and keys that do nothing

**The problem.** A file with no known header was read as bare tokens once the user gave `dtype`, and the message that asked for it said "has no header".
lit-gpt's 24 bytes became 12 tokens, and LitData's table of offsets became hundreds. A uint32 file read as uint16 passed every check.
In the same way, `documents` could name a token that never occurs, or one that starts texts.

## Bare files

| Option | Verdict |
|---|---|
| Read each format | No. A stored run that read such a file as bare must keep its rows, so every format would need a switch in the run's record. lit-gpt's last chunk is also padded with separators that no header counts. |
| Refuse all bare files | No. nanoGPT, Dolma and datatrove write them, and they are too large to copy lightly. |
| A list of signatures alone | LitData, MosaicML Streaming, Modalities and TFRecord have none. |
| Look for what any container must have | Chosen: a name, a stated size, offsets, or a chain of lengths. The check is only for new data. |

`tests/data/test_bare.py` has 19 containers, written from the formats' descriptions and not by their own tools. A header of arbitrary numbers that states no size still passes.

False refusals were counted on random slices of 1.3 million GPT-2 tokens of Python's help and source, 4,000 for each cell:

| Tokens in the file | uint16 | uint32 |
|---|--:|--:|
| 300 to 3,000 | 0 | 22 |
| 3,000 to 50,000 | 0 | 3 |
| 100,000 to 900,000 | 0 | 0 |

A uint32 token can equal the length of a file that is shorter than the vocabulary. The way round is `numpy.save`.

## Start tokens

A key for "this token starts a document" would have to reach the fingerprint, the record of a script's run, `eval` and generation. A file of boundaries
already says the same, so the refusal gives the line that makes one. The tokenizer decides where there is one. Otherwise the data does, if it opens with the token and doesn't close with it.
llm.c's training shards begin in mid-text, so its two tokens are known by number. A shard that was cut anywhere, with another token and no tokenizer, can't be told from one with end tokens.

## Keys

A key is refused if nothing reads it. Two kinds stay, since they state something true: a `dtype` that agrees with a header, and a mask or boundaries that happen to hide or part nothing.
A value that a parent or the amended run already has is never refused, because TOML can't unset a key.
