# The run log: finding its end, and going on past damage

A two-week run has about 100,000 entries. A resume must not read them all, must never mistake a gap for
the end, and must have a way to go on when one entry is unreadable.

## Finding the end

| Option | Cost at 100,000 entries | Verdict |
|---|---|---|
| List one flat folder | 100,000 names; 100 requests on S3 | by calculation; not built |
| Double, then halve | 34 requests | wrong: a missing entry at any of 25 slots (1, 2, 4, ..., 65,536 and eight near the end) is taken for the end, and the next writer starts a second history there |
| A file that points at the end | 1 request | not built: it can't be written atomically with the entry, so it is only a hint |
| Folders of 1,000 | 2 listings, then at most 64 reads | chosen; 1.8 ms on a local disk |

Halving was the first idea, and it looks right until one asks what a deleted file does.
`experiments/store_options.py` has it. Timings here are probes on a shared machine.

Every entry but `steps` carries the folded state, and so does every 64th, so a long gap between checkpoints
doesn't lengthen a resume. The digests of steps to redo are not in the state: a fallback to an older checkpoint
needs any number of them, so they are read backwards from the tail.

The first version kept the data's sources in the `start` entry, and so in every state. Patterns are stored
expanded, so 1,000 data files would have added about 100 KB to each of tens of thousands of entries. They moved to a
file before the format was frozen.

## Damage

Deleting or repairing a damaged entry would break the rule that the log only grows, and a guess could bring back
a voided step or reuse a generation's number. So the way past is one more entry: a rewind to the last certain
state, which lists what was lost. The first sketch listed only indices. That let a forger edit early entries,
destroy the one after them and declare it lost, while a kept head hash still passed. Now each gap records the hash
before it, and a head kept from before the loss fails.

The format's number is inside the hashed bytes. Outside them, a flipped bit would read as "upgrade samebits".

## What testing found

- MinIO closes the connection after it refuses a conditional write. With the client's own retries off, the read
  that follows sometimes failed. The client now retries twice at once, and longer waits stay in one place.
- Fuzzing only gets past the seal if mutated documents are sealed again. Then it found, within 400 rounds, that a
  token count of 10^400 crashed the report. After the fix, 206,000 more inputs over six parsers found nothing.
- Eleven bugs were planted one at a time, such as `rename` for `link`, no `fsync`, no checksum, and a sweep
  of the current generation. The tests caught each.
