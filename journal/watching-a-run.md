# Watching a run from its store

## The problem

The person on call has the store and nothing else. `status` read only the log, which records what a job has done. So a job that waited for hosts
looked like one that trained, and a host with a quarter of a CPU looked like the others, since balancing had given it fewer rows. With 100,000 entries
and 20 ms a request, `status` took 11 s and printed 472 lines, and `log` took 297 s.

## What the job is doing

The leader already rewrites the lease four times in a time-out, and only the highest number counts. So the lease carries the activity, and a deposed leader can't
overwrite it. It costs no request. Watching for a renewal would need no clock, but takes 4 s at the default time-out, so `status` compares the lease's time with its own.

Two things were wrong at first. Hosts that are too few give up the lease in turns, so a released lease must say that they still wait. And a lease can be older than
the log: a job that had just begun was shown as waiting when its last entry was a save. The lease now counts only if it is later than the last step or generation.

## Where the time went

A reader could add it up from three entries of each generation. But trackers get only step records, and TensorBoard drops another host's copy of a step only if it is equal. So the leader keeps
running totals and logs them with each step. A new leader takes them from the log's tail. A stall that ended by itself first counted as a long step that was kept, and showed 99.4% kept
after 10 s of 25 were lost. What an overdue step takes beyond the median now counts as waiting.

Trackers get the slowest host's relative speed, and not a curve for each host. Hosts are renumbered in every generation, so such a curve would follow no machine.

## Stacks

All ranks wait when one stalls, so a dump of 1,024 stacks would hide it. Each rank leaves out its threads that wait for a peer, and the leader shows the rarest of the rest.
A rank answers on its loop's thread. `faulthandler` would also answer while Python's lock is held, but it reads running threads' frames without that lock, and an overdue step may be healthy.

## Reading the whole log

`python -m benchmarks.long_log`, on 32 vCPUs with a load of 20 to 30 from other work:

| Reader | Seconds | CPU seconds |
|---|--:|--:|
| 8 threads, in batches | 297 | |
| 192 threads, reading ahead | 36 | 66 |
| 96 threads | 37 | 71 |
| 96 threads, with a pack for each 1,000 entries | 6.3 to 8.3 | 6.5 to 8.5 |

The guess was that enough threads would do, at 10 s. But each request costs the client over 0.5 ms of CPU, much of it in handing Python's lock around. On 15,000 entries,
threads took 3.6 s and obstore's asyncio calls 5.7 s. Parsing and checking them took 0.6 s, which is the floor: 4 s for the whole log.

Packs double the log's bytes, to about 260 MB here. They are a cache that is checked by the hash chain, so no format changed. The garbage collector writes them, off the commit path, for older runs too.
`verify` and `report` vouch for the entries themselves, so they read those, and take 40 s.

`log --last` and `--from` bisect the entries that carry a state. Rewinds make the step go down, but any state before the wanted step is a sound place to begin.

## The worst rows

Every row's loss would add 2 KB to each step at 180 rows. The four worst add about 100 bytes, and merging them is exact in any order. With one row a leaf, the pass has each row's sum already.
It costs 14 µs a pass, and 75 µs to merge 64 hosts.
