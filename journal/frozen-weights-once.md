# Frozen weights, stored once

## The problem

Each save of a LoRA run wrote its whole base model. For an imported Llama of 274M parameters, that is 1,045 MiB beside 37 MiB that had changed. At 9B it would be 36 GB a save.

## The design

A run's first save writes its frozen blocks to `checkpoints/frozen/`, in shards that are named by their checksums. A generation that loads such a checkpoint leaves those blocks out of its saves.
Its ranks divide the inherited shards among them, check their headers at each save, and report them as their own. The leader, the log and its state know nothing of it.
Three checkpoints of that Llama now take 1,156 MiB, and not 3,246.

| Choice | The other option | Why it lost |
|---|---|---|
| A folder that nothing deletes | naming the first save's folder, as [first planned](checkpoints-that-describe-themselves.md) | Retention, prunes, voids, rewinds, recoveries and backups would each have to keep that folder. The docs also tell users to delete voided folders. |
| Names from checksums | names from steps and generations | A retry, a restart from step 0 or another history can't collide, and a damaged file can be replaced without asking whose it is. |
| Rebuilding a damaged file from the starting weights | two copies | Twice the space, and a fall-back in every reader. It would serve forks too, though. |
| Rebuilding in place | a new copy from the ranks' memory | All ranks would have to agree on it, and older checkpoints would stay damaged. |
| Only if a tenth of the state is frozen | always | A few frozen norms gain nothing, and a checkpoint's folder would no longer be whole by itself. |

The plan had missed the main cost. `keep` is at least 2 so that no one damaged file ends a run, and a shared file takes that away. A training job always has its starting weights, and a shard's checksum
shows whether they still give the same bytes, so the same safety comes back at no cost in space.

## What I nearly got wrong

- `backup` replaces a file that differs from the source's. With a shared file, that would have copied new damage over the only good copy of all earlier backups.
- The seed can be amended, so a random frozen weight is rebuilt with step 1's.
- A fork's config need not name the weights that its parent began from. It can't rebuild, so it keeps them in each checkpoint.
- A host's held copies were of one folder at a time. Without a third slot, every recovery would have read the base model from the store.

## Tested

Beside the suite's own tests, 60 seeds of `test_random_restores.py` passed with a LoRA job. So did three minutes of `benchmarks.soak` with one: 50 faults, 36 generations, and all 3,309 steps equal to the reference's.
The storms of `tests/promises` have no LoRA job yet.

## What is left

- Forks, and runs that began before 0.5.0, save as before.
- A first save that fails and is made again in another layout leaves a copy that nothing names or deletes.
- A run whose starting weights came from memory has them in `weights/` too.
- A save checks only lengths and headers. A flipped bit is found by `verify`, `backup` or the next load from the store.
- `verify` reads the shared files once for each checkpoint, and `plan` counts them in each save.
