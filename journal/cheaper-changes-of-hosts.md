# Cheaper changes of hosts

## The problem

The 2B job ran on 16 real hosts with Muon and the delay, in steps of 16 s. A notice cost 22 s with a chain of only four steps, and a joiner's load was not done after 18 s.
[Full saves stalled it](saving-without-a-copy.md#shards-that-wait-on-the-disk), and about one step in three got no increment of its own.

On one machine, three of four kills at random times found the survivors' state of no use, or their weights torn. Muon changed the momentum before it orthogonalized, and sums left for the store only after the update.
So for much of each step, no host had the committed state.

## The changes

| Change | The other option | Why that lost, on paper |
|---|---|---|
| Muon computes its direction from a copy of the momentum, and ranks meet before any state changes. Sums upload meanwhile. | keeping the last state until the commit | It takes 2 GiB that these hosts lack, and saves neither weights nor leaves. |
| | finishing the step from its stored sums | The log would have to name a lost host for a step that it never reported. |
| Slow steps may have two increments open. | one | With the delay, two steps often end together, and the second then stayed unsaved for a whole step. |
| Homes hold their orthogonalized matrices on disk, and avoid matrices that they own. | a leaver hands over its state | That takes 7 s of a 15 s notice, after the step's end, and does nothing for a silent loss. |
| | logging them in the store | Three bytes a parameter and step is over the limit on the store's bytes. |
| With the delay, a few joiners own no state. | a joiner fetches the state ahead | It is stale after one step. |
| In tight memory, the base is read during the rounds. | | |
| Buckets of integer sums no longer follow the count of hosts. | | A model of 5M parameters had moved 51 of its 57 MiB when one host of 16 left. |
| A small model's logged sums have shorter runs. | | Each heir of a lost piece had read all of its sums. |

## Measured

**Held directions.** For the 2B job, a lost host owns 6% of the rows, but their matrices are 10 to 18% of Muon's arithmetic. The busiest home redid 16 to 32% of a step's work for each step of the chain.
Swapping took the matrices whose home also owns rows of them from 25 to none.

Eight hosts on four overloaded cores trained 22M parameters, and one left after 16 steps of a chain. Step 16 had the same digest in all five runs.

| | From the base's last byte until checked | A calm step |
|---|--:|--:|
| with held directions | 2.0 s | 1.95 s |
| the same code with no disk | 5.0 s | 1.95 s |
| before all these changes, a minute later | 4.1 s | 1.49 s |
| before, and after, at the same time | 7.4 s, 3.7 s | 2.49 s, 2.89 s |

**The calm cost** was not ruled out by those runs, so CPU seconds a step were counted later, over all of a job's processes from step 4 to 16.
Four hosts of one rank trained `benchmarks/spot/job.toml` with Muon, the delay, and 8 leaves of 64 tokens. So small a batch makes a step's fixed costs large.
The machine's load was 60 to 170. Step 16 had one digest in every run.

| | 0.4.0 | before these changes (aa1caa9d) | after (216d469a) | after, with `TMPDIR=/dev/shm` |
|---|--:|--:|--:|--:|
| alternately | 3.20, 3.33 | 3.42, 2.67 | 3.91, 3.16, 2.89 | |
| at once, on the same cores | 3.02 | 2.83 | 3.18 | |
| again | 3.41 | 3.48 | 3.76 | 3.32 |
| again | 2.83 | 2.94 | 3.05 | 2.86 |

Alternating showed nothing, since one version varied by 35%. Runs at the same time share most of that noise.
**There this job took 5%, 11% and 8% more CPU than with 0.4.0, where a calm job may be 3% slower.** Its steps were 14% shorter, and 5% and 11% longer.
With no local disk it took 3% less CPU, and 1% more. So held directions are the likely cost, though the wall times above hid it. They were not profiled, and nothing was changed.
Their work follows the parameters and not the tokens, so a larger batch should dilute it. That was not measured.

**Churn,** with 24 hosts on four cores, sleeping rows, Muon, the delay and a calm stretch of 25 s: 73% kept before, and 70% after, while a test suite ran on the same cores. Both equalled the reference.
Calm steps took 1.44 and 1.43 s. Loads fell from 29 s to 20, none loaded everything, and no step was redone. Slow steps rose from 26 s to 48. Before, the same probe had kept 61% on two cores.

**Real hosts,** slower than the first, with calm steps of 30 to 34 s. The costs can't be compared with the first run's.

| | Cost | Goal, with steps of 22 s | The load |
|---|--:|--:|--:|
| a notice | 38 s | 15 s | 21 s, with no pass beside it |
| a join | 7 s | 5 s | 35 s, though no state moved |
| a silent loss | 40 s | 30 s | 49 s |

The other changes were not timed alone.

**Kept state in tight memory.** Three to five hosts trained 54M parameters through two joins, a notice, two kills and a kill during a join's load. Each was told that it had 1,330 MiB less what its processes held, where `plan` asks for 1.5 GiB on three.
All 25 steps equalled the reference. The highest sample was 1,331 MiB, so there is no slack. The kernel enforced no limit.

## The last weights of a planned end

After the real notice, 99% of the weights were kept, and so no pass began during the load. The new ranks started 0.8 s after the commit, and the notice had come 5.5 s before that step's record, probably after its totals.
That fits a halt in the next step as soon as this one was saved. Hosts gave the all-gather 3 s after a stop, and nothing after a halt.

Now a host's report of a step says whether it still awaits weights, and during a stop it reports their arrival. The leader keeps the generation until all have them, a fault occurs, or 80% of a leaver's notice has passed.
Before a halt it also lowers the ranks' limit. With the delay, the next update may be waiting for just those weights, and the halt would tear it.
A longer wait on each host lost on paper: a host knows neither the deadline, nor whether a peer is lost.

| Three local hosts, with delayed frames of weights | Before | After |
|---|---|---|
| a stop, with all weights 5 s late | 50% kept, no early pass | all kept, and passes during the load |
| a halt, with one host's 1.5 s late | 75% kept, no early pass; the leaver ended in 0.3 s | all kept, computing by 0.5 s; it ended in 2.1 s |

## Wrong guesses

- The real notice was first blamed on the wait of 3 s. That was too short too, but the hosts' times show that it was not used up.
- At first every job with sums left up to a fifth of its hosts without state. Each such host adds to every owner's traffic in every step, and without the delay that soon outweighs one cheap join.
- Such a host was to take a lost host's seat, so that nothing else moved. But the whole chain of that part would then cross one link.
- A rehearsal with 16 hosts, capped links and sleeping arithmetic gave no figure. Its first full save shared the store with ten increments, and had not ended when the notice came.

## What is left

- The calm cost above needs a quiet machine and a profile. If it stands, hosts should hold directions only where steps are long enough to pay for them.
- The wait for the last weights has not run on real hosts. A step that is committed after 80% of the notice gets no wait.
- A generation's first step can't end before a joiner has all weights, even if it owns nothing and took no leaf.
- A loss between the elementwise update and the commit still loads everything. With AdamW that includes most of the upload.
- A leaver hands over nothing, and a leaver during a load halts it.
- A skipped step holds no directions, so its chain is orthogonalized again. Directions from before the base are written over, but never deleted.
- With stages, joiners get state at once. The 9B model's slow local load was not profiled. Here, touching shared memory and then moving it to huge pages, as rounds do, took 3.4 s a GiB, and asking for huge pages first 2.0.
