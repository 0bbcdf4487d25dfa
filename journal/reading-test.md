# Can a step be read from the source alone? A test by a model

The source had been reshaped so that a step reads top to bottom, by those who already knew how it goes. To test that, a reader who had
seen none of the code began at `api/training.py`, read about 35 files and no docs, and wrote the account below. Only then did it read
the architecture page. The reader was a language model, and not a person. It had seen the project's list of terms and a line or two on
each new feature. It also takes in a whole file at once, so it probably stumbles less than a person would.

## The account

**The start.** `train` resolves the job and forks an agent for each host. An agent feeds events to a state machine. One holds the lease
and leads: it gathers hosts, chooses a layout, logs a generation and sends `Begin`. Each host's fork server then makes the shared memory
and forks its ranks, which connect, initialize or load, and loop over `Worker.step`.

**A step, with the tree.** Each replica has subtrees of the batch, assigned beforehand. Forward waits for each parameter's bucket of
weights. Backward adds micro-batches by the tree, and a finished bucket goes to its owners while backward goes on. Owners add subtrees
as they come. One all-reduce, through each host's first rank and rank 0, gives everyone the loss, the norm and the flags to save or stop.
Each owner updates its blocks, digests them, and sends each bucket to one relay on every other host. The ranks' partial digests go by
the fork server and the agent to the leader, which adds them and appends the step to the log. Ranks run up to 256 steps ahead of that.

**With integer sums and a delay.** A thread of each replica claims one leaf at a time from rank 0. Backward rounds the leaf's gradient to
each row's quantum, and adds it to integers. A host sends each owner one coded sum for each bucket, with a count of leaves, and the
bucket is whole when the counts reach the batch's. With a delay there are two working copies, which steps use in turn, so the passes of
step n + 1 run while step n is reduced, updated and gathered. They read the master weights after step n - 1.

**A save.** The leader sets a flag in its orders, and the totals carry it to all ranks at the same step. Each rank takes a snapshot,
which copies only what is still unwritten at the next update, and writes shards in a thread. Once every host has reported and the step is
in the log, the leader writes the manifest and appends `Saved`, which is the commit. Then it retires and deletes.

**A recovery.** The monitor sees a lost host, and heartbeats tell all to halt, which kills their ranks. The leader asks each what it saw,
judges, and starts a generation from the last checkpoint. Owners read blocks from their own host's copies, then other hosts', and then
the store, and check the digest together. Redone steps must give the digests that the log has.

## What it had wrong

| The account | The truth | Why the source misled |
|---|---|---|
| A delayed step reads the master weights of two steps before. | It reads them moved on by their last change. | No file on the step's path said so. `later` and `weights_read` are explained only in `optim/` and the canonical order. |
| It left out Muon's trip to one host, and the TP collectives. | A step has them, given Muon or TP. | Muon's is one call in a helper, and lowering puts the collectives in. Neither was changed. |

The rest agreed with the architecture page.

## Where it stumbled

| Place | Trouble | Now |
|---|---|---|
| `training/worker.py` | nothing said what a delay reads, what a `turn` is, or that `step` begins the next step's passes | its head and step 1 say so |
| the same | `_share` was an all-gather, and `_detach` didn't say from what | `_all_gather_now`, `_detach_snapshot` |
| `cluster/protocol/`, `cluster/host/` | a recovery had to be pieced together from five of 33 files, with no map such as `zero/` has | each folder's head has one |
| `protocol/monitor.py` | `finding` returned a `Verdict`, and a `Finding` is a wrong result | `verdict` |
| `protocol/agent.py` | the `Follower` was called `_member`, as the leader's hosts are | `_follower` |
| `host/rank.py` | `snapped`, and no word on why flags are all-reduced | `last_saved`, and a sentence |
| `zero/tree/space.py` | `leaves_early` read as the batch's leaves | `ships_during_backward` |
| `training/compute/` | `_news`, `turned`, `_told`, `together`, and `"0"` as a flag | plain names, and a comment |
| `leader.py`, `monitor.py`, `rank.py`, `zero/all_gather.py` | a truth value as a factor, five times, and two lines with three cases each | `if` |

Left as they were: `Leader._gather`, which has a dozen reasons to wait in 50 lines; `_Stretch.first_own`, which is both a flag and an
index; and "turn", which also means a kind's turn in the spot checks.
