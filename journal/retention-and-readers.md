# Retention, and readers of a live run

## What was wrong

- Retention was a setting of whichever host led. A resume without an earlier `--set checkpoint.keep_every`
  deleted all that it had kept, at the first save.
- A reader named a checkpoint, and read it later. `eval` tokenized its text in between, by which time a fast run had
  deleted it, and `eval` exited with "damaged".

## Retention

| Option | Result |
|---|---|
| A new kind of log entry | 0.1.0 would call the entry malformed, and so the run damaged. |
| Record the setting, and apply a new value to old checkpoints too | The template gave `keep_every = 1000`, so a forgotten `--set` still looks like a choice, and still deletes. |
| **Record it in each `generation` entry, with a list of pinned steps** | Chosen. A change of `keep_every` pins what the old one kept, so no setting deletes those. `prune` does. |

The fold only copies the record, so the policy can change without a new store format. A log with no record pins every
checkpoint that it has: nothing says which were meant to stay, and the cost is `keep` extra ones, once.

0.1.0 drops keys that it doesn't know when it writes a state. A `rewind` by it after a generation of ours would
fail the check that states add up, so that check accepts the state without them.

## Readers

Readers may have no right to write, so they can't pin anything. Holding the files open works on a local disk only, and
a checkpoint of 2B parameters has about 1,500. So a reader that meets a missing file asks the log, which retires
a checkpoint before any file goes, and starts again with the newest.

That alone isn't enough for `eval`: its retry would repeat the slow work, and lose again. It could have retried only
the load, but that runs in another process, after the step has been reported. So the weights are copied to an unnamed
temporary file as soon as the checkpoint is chosen, unless the run has ended or keeps it for good.

## Rewinding from far away

An append takes at least four round trips after the last read, and a busy leader writes four entries a second. Through a
proxy that added 100 ms to MinIO's answers, `rewind` had not won after 60 s. Now it takes the lease after three losses.

The first try kept the leader's address in that lease, so that hosts would need no change. It passed a unit test, and failed
on a real job: the host took the unknown holder for dead at once, and began 16 generations in a minute. A holder with no
address is now one that hosts wait for. With that, seven of eight rewinds took 9 to 14 s. One, on an overloaded machine, had
not taken the lease after 60 s. The cause was not found; a lost race with a renewal is now retried at once.

## Slow uploads

obstore's read time-out runs from the start of a request, and it reports no progress of a single `PUT`. Multipart uploads
can't be conditional. So the time-out grows with the size. A 16 MiB upload to a local server that reads 213 KiB/s was cut off at 60 s,
and now ends after 77 s. The price: a dead connection holds such an upload for up to 18 minutes.

## Files with equal ends

Kept chunk hashes are found by a file's size and ends, so that a moved copy needs no second reading. A path or a
time in the key would lose that, and a denser sample only makes a collision rarer. The key now includes the file's
role in the job, which no two inputs share.
