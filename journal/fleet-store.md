# A fleet's store: late uploads, dates, changed files and a rebuild's reads

Figures are measured (M) on four shared and often crowded vCPUs, simulated (S), or worked out (W). [The second check](checking-the-fleets-step.md#findings) found the first four problems.

## Uploads that come after their folder was deleted

A dropped owner may still deliver its files after an heir has written its own, and after that save has been committed, retired and deleted. The sweep took such a folder for a restore under way. In lockstep a save waits for every writer, so this can't happen there.

| Option | Why not, or why |
|---|---|
| The writer deletes what came late | A path can deliver after its host has died. |
| Compare the files' dates with the last checkpoint's | An upload can come after the run's last checkpoint. |
| Compare their names with the manifest's | It is gone, and an heir usually writes the same bytes. |
| **Chosen:** `restore` begins each folder with its mark, and a folder with nothing but a fleet's shards is garbage | The writer that knows says so. |

Such folders go when a generation begins, and when the run finishes. Another tool's copy looks the same until it has reached the manifest, but the guide already says to stop the job for that.

## The time between generations

It was the difference of two hosts' dates. It is now that of the store's dates for the log's files, and a leader learns the present by writing an empty file. That is three more requests for each generation.
To date the entries themselves by the store would have made `status` call a job stalled wherever a file server's clock is wrong.
With clocks days apart and two leaders killed, `status` now counted 1.1 s of waiting (M).
A copy of a run has new dates, so it forgets the time between its last step and the copy. While a job is down, `status` still compares the store's date with its reader's.

## A state whose file has changed

That was a `Diverged`, which casts doubt on all totals and so restarts every host. But a state is checked after each use and before any result is reported, so nothing has come of the change. The owner now drops that shard's states, and rebuilds them as an heir does.
The leader needn't hear of it, since all that it was told still holds. A flip in memory still restarts all, because it is evidence against the machine.

A disk that spoils every file would have its host rebuild for ever, and that counts as progress. So after a shard's second loss its host prefers memory, and at the fourth it fails alone.
A storm that flipped, zeroed and emptied lean hosts' files broke no promise, and ended no generation for that (M). Owners rebuilt shards, and one host process died of SIGBUS, as one whose file is emptied does.
A page that a disk can't read gives the same signal. The C module now maps zeros in its place, and marks that mapping. The checksums then find the change, as for any other.
The mark matters for a state that is being written, whose checksums would be those of the zeros. Without it the handler would have turned a crash into a wrong digest.
Not covered: a base that changes on the disk between its read and its first checksum is taken for a wrong update, which costs a recheck.

## Growth

The long run was repeated, with 1,606 steps and ten guests, and broke no promise (M). From step 159 on, its three host processes grew by 2.2, 3.4 and 2.8 kB a step, where it had been 7. In its last 634 steps that was 1.1, 2.2 and 1.8 kB. Threads and open files stayed level.
`tracemalloc` then found one more steady leak, of 0.4 kB a step: a directory remembered every folder that it had synced. It now keeps 1,000.
Nothing else that Python traces grew steadily in 200 steps. The rest may be the allocator's, and that it stops wasn't shown. At 2 kB, two weeks of 30 s steps add 80 MB (W).

Most of that was warming up. Three hosts of a tiny job took 3,440 steps, with a full save every 50 (M). Their host processes grew by 1.2 to 2.4 kB a step from step 250 to 1,000, and by 0.09, 0.20 and 0.27 kB from there to 3,000.
Python's allocated blocks were level, at 323,000 to 329,000, and `malloc`'s bytes in use grew by at most 0.06 kB a step. The process with most threads also rose twice by 1 to 2 MB at once, which I didn't trace. Agents grew by under 0.15 kB a step. Nothing was changed.

## A third state

A capacity counts two states, and a slow full save holds a third. To count three would have raised the 9B job's fewest hosts from about 20 to 29 (W), for something that is rare.
So the leader decides no step while some owner's load, and half of what it has yet to save of earlier steps, is over its capacity.

## Step 1 and the initial save

Step 1 waits for that save wherever it outlasts two leaves, once in a run. For the 2B job at 400 MB/s that is up to 80 s (W). I left it, since each way round it costs more:

- To apply steps before their commit gives up the rule on which every heir relies.
- A base with no files would have every reader draw or fetch the starting weights, which may be gone by then.

## A rebuild's reads

On 12 real hosts, the 2B model's save from lockstep's 96 ranks took 55 s to load, with idle cores. One host alone read 155 to 185 MB/s in requests of 16 MB, and 29 MB/s in single ones of 1 MB. So we guessed that the requests were small, and too few at a time.

**That guess was wrong.** [`experiments/rebuild_reads.py`](experiments/rebuild_reads.py) runs the real rebuilder on the 2B model's real ranges, with 30 ms for each request and one link. For a twelfth of the shards, as the code stood (S):

| The save | Requests | MB | Seconds at 180 MB/s, where the bytes alone take 16.1 |
|---|--:|--:|--:|
| a fleet's | 366 | 2,895 | 16.5 |
| lockstep's, at TP 8 | 573 | 2,895 | 16.3 |
| lockstep's, at TP 1, with the changes below | 468 | 2,895 | 17.2 |

Requests have 5 to 8 MB, no byte is read in vain, and the link is full. No layout with stages was tried. The save has 32 GB, so 55 s is 580 MB/s from the store (W). That is above what its ten small machines were thought to give, so **the store was probably the limit.**

An heir of three silent hosts, with 69M values and eight steps, has 30.3 s of Muon. Each row is one run, with that change by itself (S):

| Change | Requests | Seconds at 45 MB/s, where the bytes take 36.4 | At 180 MB/s |
|---|--:|--:|--:|
| none | 461 | 48.4 | 34.7 |
| **kept:** one large base at a time in place of two, so that Muon begins sooner | 461 | 44.7 | 32.3 |
| **kept:** an increment's headers are read only after damage | 269 | 47.9 | 33.6 |
| one request for a file of 16 MiB, in place of two. It doubles a bucket's buffers. | 368 | 48.4 | 34.2 |
| all three | 176 | 44.8 | 33.0 |
| all three, with only four requests at a time | 176 | 44.7 | 32.9 |
| as it now is | 269 | 43.1 | 31.6 |

A fleet's hosts also had no limit on their reads together. When 256 hosts start, thousands would be open, and the leader's writes would queue behind them. They now share lockstep's 256. The table shows that this costs 64 hosts nothing, if one request can fill a link.

**The goal of 20 s is still missed, and reads are not the cure.** Muon's 3 s for each step of the chain can't be hidden, and the rest of such a loss costs about 9 s: see [fleet-cpu.md](fleet-cpu.md#a-silent-loss).
A store of 400 MB/s needs 29 s for those 12 GB, which the other hosts' leaves can hide (W).
