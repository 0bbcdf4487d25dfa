# Knowing the data without reading it at every restart

## The problem

A run must refuse changed data, and no changed token may reach a step. But the target has 100 GB of
tokens, 64 hosts and ten restarts a day. Hashing runs at 3 to 4 GB/s from the page cache, and far
slower when 64 hosts share one file server, so hashing at each start would cost more than the recovery itself.
Hosts keep nothing, and data folders are often read-only.

## Options

| Option | Why not |
|---|---|
| Trust size and modification time | A copy has another time, and an edit can keep both. Nothing is caught later. |
| Hash a sample of each file | A changed token outside the sample is trained on. |
| Chunk hashes in a file beside the data | The folder may be read-only, and it isn't ours. |
| Chunk hashes in a cache on each host | A replacement host has an empty disk, and those are the common restart. |
| **Chunk hashes in the run's store, checked at every read** | Chosen. The store is the one place that every host can write and that lasts. |

Those four were dropped by argument, and not built. The stored hashes are found by a key made of the
files' sizes and their first and last 4 KiB, so a copy at another path finds them. A wrong match
can't let a byte through: it fails at the first chunk that differs. The price is that a change in
the middle of a large file is found when that chunk is read, maybe days later, and not at the
restart. Up to 256 MiB everything is hashed at each start, so small jobs are refused at once.

## Chunk size, and when to check

Probes on a shared machine, from the page cache. The reads are CPU time for a row of 2,048 tokens,
from `experiments/token_reads.py`, and the hashing is single runs over 4 GiB.

| Chunk | A row, mapped | A row, by `pread` | Hashing on 1, 4, 8 threads | Hashes for 100 GB |
|--:|--:|--:|---|--:|
| not checked | 1 us | | | |
| 16 KiB | 11 us | 12 us | | 98 MB |
| **64 KiB** | 22 us | 25 us | 3.9, 3.8, 2.2 GB/s | 24 MB |
| 256 KiB | 76 us | 77 us | 4.0, 8.9, 5.0 GB/s | 6 MB |
| 1 MiB | 298 us | 264 us | | 1.5 MB |

Mapping and `pread` tie, since the hash is most of the cost. 64 KiB keeps both a read and the table small.

Checking a chunk only the first time would be cheaper, but a mapped file can change afterwards. So
every read copies its chunk, hashes the copy, and takes the tokens from the copy. A row of 2,048
tokens costs the target model seconds of arithmetic, so the check is lost in it.

Published weights use the same code, which is why we read safetensors ourselves: its package gives
no offsets to check against, and has no bfloat16 without PyTorch.

## Knowing a file in a fork

A fingerprint changes with `seq`, so it can't tell a fork that its "new" data is the parent's, cut again. Paths could, until the file moved.
Comparing samples of both files at the fork needed the original on a disk. So a new run now records hashes of each file's two ends, and forks inherit them.
Either end is enough, which finds a file that has grown or been edited. A sample of one repeated token is left out, since padded sets all end alike.
Samples are read only when a run starts or its data changes, never at a restart.

## What went wrong

- I expected hashing to scale with threads. With 64 KiB chunks, eight threads were slower than one:
  the likely cause is that each call gives up the interpreter lock and then queues for it. Four are kept, for disks.
- A mapped file that someone truncates kills the reader with a bus error. Each read now checks the length first.
- The first Zipf source drew from 32-bit words against bounds of 2^40, so every token was 0. It
  would have trained, with equal digests in every layout. A test of the frequencies found it.
- `kind = "text"` first meant bytes always. With a pretrained model that trains on byte values as
  if they were its tokens, and every range check passes. Text now gets the model's tokenizer.
- Text is not normalised. Decomposed accents, no-break spaces and trailing blanks give other tokens,
  because they are other text. Only the byte order mark and the line ends are treated as packaging.
