# A run that takes its rows as they come

## The problem

A run's data was fixed by its spec, so learning from its own samples took a fork for each iteration. At 135M parameters that was 13 s and 3 GB
around a step of 1 s, and the chain of forks couldn't be replayed.

## Where rows are committed

Only the third option was built. The first two lost on paper.

| Option | For | Against |
|---|---|---|
| A log entry for the rows, before the step | the function is asked once for a step, whatever dies | a new entry, report and order, and a trip to the leader in each step. Rows with a NaN would pin the run until a rewind |
| One file name for each step and digest, which the first writer takes | no protocol | the same pinning. A rewind to mend a reward gets the old rows back, unless the name counts rewinds |
| Files named by their hash, and that hash in the step's record | one commit point, so fences, rewinds, voids and rechecks apply unchanged | a step that is killed before its commit asks the function again |

A lost record would lose the name of its rows. Taking the only file of that step would be a guess. So each file has the hash of the one before,
and the log's state has the newest. A checkpoint describes that state, so a run that lost its whole log still replays.

## Where the function runs

The user's process can't see the ranks' memory, and a rank is pinned to its share of the cores. So a rank forks a feeder once in a generation,
before it has threads. It reads the working copy in place. With a delay, that copy has the moved-on weights that the step reads,
so samples stay exactly on policy. The tests compare log-probabilities bit for bit in five recipes.

## Measured

examples/grpo.py on 3 cores of a shared AMD EPYC. These are mean seconds from step 2 to step 10, or to step 9 in the second row.

| | Iteration | The function in it | The function on a loaded model | A step on stored arrays |
|---|---|---|---|---|
| a new decoder after each update | 4.87 | 1.93 | 1.30 | 3.24 |
| the decoder kept, and prefixes shared | 3.76 | 0.95 | 0.81 | 3.49 |

So an iteration took 1.07 and 0.87 times its parts. The second is under 1 only because steps on that machine varied from 2.7 to 4.1 s.
With each fed run's own time outside the function as the step, the ratios are 1.15 and 1.04. A generation's first call takes 1.5 to 2.6 s more.

The reward on 640 new samples went from 0.35 to 0.96 in 40 steps. A second run lost everything at steps 6 and 30, its feeder at 14 and a host at 22.
It had the same digests and rows, and replayed from its store in 150 s.

## Wrong guesses

- Two rules took it that the spec decides the bits. `recover` kept an older log's records up to any amendment, and a start passed over
  checkpoints that an older log lacked. Neither holds for a feed. The first now compares rows' hashes, and the second asks for `recover`.
- A lost file of a committed step was at first asked for again, and accepted if it had the logged hash. That called a user's reward for a finished step, and was removed.
- A killed feeder was reported as an unavailable store is, which left its host out for 60 s. The kill test passed, and only its 175 s showed that.
- A replay on several hosts looked for rows in its scratch store.
- I expected the planner to choose TP across hosts of one rank, which would leave no host all weights. It didn't in the one case that I tried, so it has no rule for feeds.
  Such a layout is refused at a start, and waited out in a resize.

## Not done

One host samples while the others wait. Spot checks don't cover sampling. Every rank reads the whole batch from the store.
Files of uncommitted or voided steps are never deleted.

## Used by someone else, under faults

Six runs on three hosts had rewards that never repeat, two each with the tree, integer sums and the delay. Each met, in a random order, two hosts that compute wrongly, two rewinds with a new reward,
two kills during a backup, a restore, and an older log with `recover`. After each, no surviving step had other rows or another digest, none after a rewind had the old reward, and every step's stored
log-probabilities were the trainer's. All backups verified, and each run and its last backup replayed. The wrong cores were in ranks, not in feeders.

On four busy cores, steps 2 to 8 of examples/grpo.py took 4.98 s on average. Sampling on a loaded model took 2.28, and a step on arrays 2.67, so the ratio is 1.01. That is one run of each.
