# Keeping the stages through a change of hosts

**Shares here are simulated by `plan`'s model.** Times to choose are CPU seconds on a busy AMD EPYC. None of these tables is from a cluster.

## The problem

After a loss or a join, all hosts were divided into stages afresh. That took the leader 5 to 17 s for 9B and 84 s for 35B, inside each recovery.
Survivors often got other layers, so their weights, state and finished leaves were useless, and spot checks left their last steps uncleared.

## Decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| What does a resize try? | the present stages with the joiners added; those with single hosts moved; new cuts for either; a few nearby numbers of stages | Never moving: a stage that loses two of its eight hosts slows all by a quarter. |
| When does a move pay? | if a step gets faster by 4%, plus the move's time over the time to the next change | The 4% is about the estimate's error. With 2% a move could be for no gain. |
| How long until the next change? | the mean of the last 16 generations that the host has seen, and of one imagined calm one | The leader's own figure goes with the leader. The log's streaks count only failures with unsaved steps. |
| How is a new leader quick? | the layout in the log carries the sizes of its passes, about 2 kB | Every agent could work them out in advance, but that takes seconds on each host. A cache by the segments' structure would guess which details matter. |
| What ranks divisions? | a closed formula; at a job's start the simulation picks among the best four | The simulation takes about a quarter of a second for each layout on 64 hosts. |
| Does work follow the host or its place? | the host, but the place after the failure policy moved the hosts round, and in rechecks | See below. |

**Keeping hosts in their stages could have proved a wrong step.** The search trusts two redos if every host was in another place. Losing host 0 shifts all places,
yet by name every other stage would have done just the same work again. We saw that on paper. In a recheck, work therefore stays with the places, and nobody moves for speed.

## Choosing under churn

`experiments/resizing_stages.py` plays losses and joins of one to six hosts, or one to two of 20. The job is `benchmarks/nine_billion.toml`, on hosts of 8 cores at 420 GFLOP/s, 31 GiB and 2.4 Gbit/s.
Each choice is that of a new leader. The share is that of calm steps, so it leaves out what the moves cost.

| Hosts | Changes | Seconds to the next, as told | Seconds to choose: median, most | Mean share | Survivors moved in a change | Changes that moved none |
|--:|--:|--:|---|--:|--:|--:|
| 64, divided afresh as before | 30 | | 10.3, 15.7 | 77.3% | 58.3 | 0 |
| 64 | 30 | 3,600 | 0.15, 0.74 | 75.1% | 10.0 | 18 |
| 64 | 30 | 240 | 0.09, 0.15 | 73.5% | 0.3 | 27 |
| 256 | 12 | 240 | 0.16, 0.41 | 54.1% | 0.2 | 11 |
| 20, with AdamW | 12 | 240 | 0.21, 0.59 | 69.8% | 1.8 | 9 |

So keeping the stages costs 5% of a calm step's speed, or 12 s in four minutes. It saves 10 s of choosing, and about 20 s in which nearly every host would load 7 GB.

After the loss of two hosts, the imported Qwen3.5-9B on 64 hosts took 0.17 s, and `benchmarks/targets/experts.toml` on 256 took 0.69 s. Their first choices took 7 and 16 s.
A resize in which nothing near fits searches as long as a first choice.

## The first choice

The old search is the one of the commit before, with the same count of memory. The new figures also gain from smaller slots where a stage recomputes.

| Hosts | 16 | 18 | 24 | 32 | 47 | 63 | 128 | 256 | 24, rows of 8,192 | 62, rows of 8,192 | 16, AdamW |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Old share, % | 34 | 61 | 61 | 77 | 77 | 78 | 79 | 58 | 34 | 64 | 66 |
| New share, % | 57 | **53** | 61 | 79 | 78 | **74** | 80 | 58 | 40 | **62** | 73 |

It took 6 to 11 s, and takes 1 to 7. It is worse in three of these cases. The old figures for few hosts have the simulation's error that is described below:
mending that alone took 18 hosts from 60% to 53%. We haven't explained the other two.

## Wrong guesses

- **"The formula alone will do."** It chose 64% on 32 hosts, where 77% was there to be had. It didn't know that leaves queue between stages of unequal size, and its sizes were off by up to 7 GiB:
  every stage had the head's scratch, and half a block counted as a whole. With those mended, it is within 5% of the simulation for most layouts that have their needed slots, and up to 17% too kind to those that don't.
- **"A slot's size is the sum of its blocks'."** One block took 196 MiB where we expected 32. The pass that packs operands kept the last block's packed weights for its recomputation, in every slot.
  Without them, 16 hosts went from 34% to 57%.
- **"Move hosts to the slowest stage."** That stopped at 7, 6, 8, 7, 7, 7, 7, 7, and new cuts then moved 42 hosts where 7 would do.
- **`plan` once gave a share of 109%.** It extended a line from 16 and 32 leaves, which don't fill 20 stages.

## What remains

- On 16 hosts with AdamW, memory sets the cuts, and on real ones the mean stage computed for 0.72 of the slowest's time. [Later savings](selective-recomputation.md) hardly changed that job.
- A stage's hosts own equal parts for each rank, so a host with little memory limits its stage, or stays idle.
- Cuts don't know the hosts' measured speeds.
- A rank that is killed makes the hosts move round, and so gives many of them other stages.
- A layout that a burst of changes left slow stays until the next change.
