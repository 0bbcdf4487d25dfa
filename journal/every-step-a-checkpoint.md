# Every step a checkpoint

## The problem

On 16 real hosts, with steps of 22 s, a silent host cost 128 s and a notice of 30 s cost 186 s. Most of that was redone steps, since a full save takes 20 to 30 s and came every few minutes.
A stop had to wait for one, so a short notice saved nothing. Promise 4 says that training resumes from the last checkpoint in the store, so copies in peers' memory can't be the answer by themselves.

With integer sums, a step's whole gradient is about a byte a value, and it decides the update exactly.

## The design

An **increment** is a checkpoint that holds the sums and the `Decision` of each step since the checkpoint before. [The protocol](../docs/reference/protocol.md#every-step-is-a-checkpoint) and [the formats](../docs/reference/formats.md#increments) have the rules. These were the choices.

| Choice | The other option | Why it lost |
|---|---|---|
| An increment is an ordinary `Checkpoint` in the log, committed by `commit_protocol` | a `chain` beside `checkpoints` in the state | Rewinds, voids, marks, `verify`, backups and every reader would each need a second case. As it is, they needed one reader and one rule for files. |
| Its files are shards, with a block for each run of 64 blocks | a format of its own, with a table in each file | A reader in another layout would first read every table. Shards already have checksums, tags and checks. |
| A chain crosses generations | a chain for each generation, as first planned | Each generation would begin with a full save, and commit nothing for 30 s. Under churn that is most of the time. |
| An increment carries its own spec | a chain ends at an amendment | An amendment can begin where a killed job happened to be, which no full save follows. A copy also needs no second file in a replay's scratch run or a backup. |
| A run's first step is saved in full | logging step 1's first quanta, with the initial weights as the base | `export` has no job to make those weights with. Hosts saved a second into each run anyway. |
| The state's `needed` keeps the files of retired parts | keeping every part as a checkpoint | Increments that are committed during a full save rest on the old base, and the next chain rests on them. So no base would ever go. I saw that only on paper. |
| A manifest names its whole chain | readers walk back through folders, and take a full one where they find it | They could take a save that was never committed, and is being deleted. The leader takes that shortcut instead, from the log (`shortest_chain`). |
| Interim saves don't count towards `keep` | plain full saves every 16 steps | Three of those reach back less far than three by the clock did. |
| Ranks agree through the step's flags on where an increment ends | one increment for each step | Steps of 10 ms would wait for seven requests to the store each. |

## What redone steps used to show

A redo was a second opinion on a few steps before each fault, by chance. The docs never promised it, but the search used it. Now:

- Going forward is no redo. It logs no step, so no sweep or agreement counts it. A leaver's last steps stay listed as not cleared, as they did after a clean stop.
- A recheck starts from a full checkpoint, and retention keeps those for it as before. Only at an amendment can it start from an increment, whose digest it then checks.
- A wrong **update** is still caught by a recovery that takes it forward, since sound hosts get another digest. That looks like damage, so the job goes back one increment, redoes the step, and has two results. The simulator plays both kinds of fault.
- A wrong **gradient** in the last steps before a fault is no longer caught by luck. Spot checks catch it as often as in any other step.

## Kept state

Going forward costs what the updates did, and reads a byte a value for each step: a chain of 16 is as large as its base. Survivors have the result already, so their state now lies in shared memory that the fork server keeps.
A counter says which step it is of, and is 0 during an update. Only the total digest is committed, so no block can be checked alone: the ranks put the whole state together, compare, and load the chain if it differs.

It serves only if the survivors stopped at the committed step. With slow steps that is usual, since the step after a loss can't finish. With steps that share a commit it holds only after a clean stop.

## Measured

All on four cores of a busy AMD EPYC, with AdamW. Nothing ran on real hosts, and nothing with Muon was timed.

A calm job of two hosts on a local directory, in turns with and without sums. The figures are each run's mean step, in ms.

| Model | Steps a run | With sums | Without | Bytes a parameter and step |
|---|--:|---|---|--:|
| `examples/tiny.toml`, batch 8 | 150 | 32.1, 33.1, 31.8 | 32.0, 33.5, 32.8 | 0.75 |
| `benchmarks/spot/job.toml`, 23M, batch 4 in 2 leaves | 12 | 716, 721 | 748, 752 | 0.57 |

So the cost is below the noise. The second job is faster with sums, probably since the limit on bytes holds back a young run's frequent full saves. Sums grow with the number of leaves: 64 gave 0.95 bytes.

One run of `python -m benchmarks.spot --hosts 3 --speed 4 --changes 2 --calm 4 --batch 32`, with steps of 4.6 s. I ended it before its comparison with the reference.

| | With sums |
|---|--:|
| kept | 59.3% |
| starting and loading | 10.9% |
| cut steps and stops | 10.5% |
| noticing a loss | 9.4% |
| slower new steps | 5.5% |
| waiting to join | 4.4% |
| redone | none |
| the store's bytes in a calm step, as a part of a full save | 0.07 |
| from the loss of all hosts to a new step | 41.9 s |

That is far from 90%. `--speed 4` shortens the gaps but not the 15 s time-out, and two changes are no sample.
The join loaded in 5.6 s with nothing from the store. That time was half of the state crossing a capped link, so ownership that moves less would cut it.
The load after all hosts were lost took 12.0 s, of which 10.3 was reading the base.

The same line with `checkpoint.sums=false` had to be ended before its account, so there is no share to compare. In it, the same loss sent the job back from step 16 to step 3, where with sums it lost no step.

Storms with `--sums` broke no promise: `claimed` on all three stores (108 faults), and `late` on a bucket (30). The two whose rounds I listed had no damage and no rewind, so count on the simulator and the tests of real processes for those.

## Wrong guesses

- I let `MastersCopy` check the digest of full checkpoints too. That hashed every moment for nothing, and tests of live readers caught the change of path.
- The first simulated ranks read their flags at a step's start, and so saved every second step. Real ones read them with the totals.

## What is left

[Computing during the load](computing-during-the-load.md) has since kept the working copies, and moved Muon's homes for a partial load.

- **A leaver's state is lost with it,** though it is alive. It could serve its blocks before it goes, and a notice would then cost what a join does.
- **An increment that misses its digest is slow to be given up.** If a bad host spoiled an update and then died, the leader takes the shared failure for one of the present hosts'. In an independent storm it left sound hosts out in turn for eight generations, and then voided just the wrong steps. Hosts in other places that all get the same other digest should settle it at once. That was [done later](machines-in-doubt.md#a-lost-hosts-wrong-results).
- Sums are not held on local disks, and each rank reads each increment's manifest by itself. Above 128 hosts, increments take no turns at the store.
- The sums of SGD with no momentum are more than a sixth of its state, so the limit on bytes can't hold there.
- The `Loaded` line doesn't count the bytes of sums.
- `recover` tests each kept increment's whole chain, which is quadratic in its length.
- The encoder's calls are not spot-checked. A wrong code costs an increment, and never a right answer.

## Found by the whole suite

- **A rank crashed while it read a chain.** Four threads read increments ahead, and two of them decoded a `Spec` for the first time together. msgspec before 0.23 then
  crashes: in 11 or 12 of 12 tries with 0.21.0, 0.21.1 and 0.22.0, and in none with 0.23.0. A lock around each type's first use cured it too, but the log's readers and any later
  thread would each have had to remember it. So we require 0.23.
- **The simulator's `search` schedules never loaded an increment,** which their test demands, and that test had failed since it was added. Only 12 of the first 200 seeds load one,
  and none broke a rule. The test keeps its ten seeds and its assertion, and gains four of those twelve.
