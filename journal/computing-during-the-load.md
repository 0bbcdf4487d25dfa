# Computing during the load

## The problem

With every step a checkpoint, a change of hosts redid nothing. But no pass began until the optimizer state had moved, the lost part had gone forward, and all weights had been sent again to hosts that had them.
On 16 real hosts with the 2B model, a load took 16 to 26 s and the first step twice a usual one.

These are the least bytes for that job, at 300 MB/s:

| What | Bytes | Seconds on one link |
|---|--:|--:|
| a joiner's part of the state | 2 GB | 7 |
| a joiner's weights, before coding | 4 GB | 13 |
| a survivor's weights | none | 0 |
| a lost host's part, if all survivors share it | 0.13 GB each | 0.4 |

So a join can't cost 5 s if anyone waits for the joiner. The bytes had to be hidden, and not only made fewer. What can't be hidden is about a second of Python: 0.1 to 0.5 s for the host's memory, 0.3 for a `Worker` and 0.4 to lower.

## The design

[The protocol](../docs/reference/protocol.md#every-step-is-a-checkpoint) has the rules. With integer sums, passes need only the working copy, and owners add sums without their state. So survivors begin the next step at once, and the load runs behind it.

| Choice | The other option | Why it lost |
|---|---|---|
| Two hosts' copies must be equal before either is read, and owners confirm them before the step's totals | a checksum of the weights in each commit | It would add to every step and to the formats. The price is that a lone survivor of a stage waits for the load. |
| A host offers one checksum for each message of the all-gather, and an equal one is answered by an empty frame | a patch of single stretches | An all-gather is torn by whole messages anyway, and the usual code then does the rest. |
| A copy's label is only a hint | a label that is exact through every kill | The checksums catch a wrong one, so no window between a write and its label matters. |
| Float32 masters that lie in the working copy are loaded into other memory, and compared | loading in place | A base is older than the step, so passes would have read old weights. The final comparison would not have shown that. |
| The fork server waits for the last all-gather after a clean stop | ranks wait before they report their increment | That would delay the commit, which a short notice may not outlast. |
| In tight memory the state moves in eight rounds | freeing each block as it leaves | Nothing would bound a host that receives faster than it sends. Rounds also destroy what a second change would need, so roomy hosts don't free early. |
| Each bucket shuffles the hosts' seats | a table of sticky owners | An owner would have several pieces of one parameter, which much code rules out. |
| A recheck has no seats | seats by place | After a loss and a join, a host could have another place but its old seat, and so repeat its own wrong update. |

## Each change by itself

Counted for the 2B model on 16 hosts, as means over which host is lost. A part is one host's state.

| Change | Measure | Before | After |
|---|---|--:|--:|
| kept weights | weights sent to a survivor | all | none |
| seats | the most of the lost part that one host loads | 0.77 | 0.19 |
| | parts that the busiest host receives after a loss | 0.77 | 0.54 |
| | parts that the busiest survivor receives at a join | 0.88 | 0.48 |
| | state that moves at a loss | 35% | 35% |
| | and at a join | 50% | 36% |
| new homes for stale matrices | the busiest home's work for a step of the chain, over a usual step's | 0.42 | 0.19 |

The changes were timed only in the groups below.

## Timed

`benchmarks/spot`'s fleet and 23M job, with batch 96, on one core a host of a busy AMD EPYC. Sending all weights takes 5 s, and a full save 15. Four hosts get a fifth, which then has a notice, and then one goes silent.
Each figure is from one run: the seconds from the last step before the change to the first after it, and in brackets the load's. The digests were the same in all runs of a job.

| AdamW | A usual step | Before | With kept weights, early passes, seats, and both sources at once | Also only the lost rows, and owners served side by side |
|---|--:|--:|--:|--:|
| a join | 8 to 9 | 18.9 (6.7) | 13.1 (11.1) | 13.2 (10.2) |
| a notice | 9 to 10 | 24.0 (10.8) | 11.1 (5.7) | 11.6 (4.9) |
| a silent loss, from the new generation on | 11 to 12 | 29.0 (16.2) | 18.9 (18.7) | 14.8 (14.5) |

With the delay two steps run during the load, so these are to the second step:

| Muon and the delay | Two usual steps | Before | The same first group | and the second |
|---|--:|--:|--:|--:|
| a join | 14 | 30.9 (12.9) | 26.6 (20.6) | 24.8 (18.7) |
| a notice | 17 | 48.2 (27.4) | 34.3 (26.3) | 33.3 (25.4) |
| a silent loss, from the new generation on | 22 | 41.3 (16.5) | 52.5 (42.6) | 45.1 (39.4) |

- The later runs also kept finished leaves, and those before did not.
- **The last row is worse.** Its last run took nine increments forward, at 2.3 s each, after 18 s of reading. The first run probably had a shorter chain, but it wasn't traced.
- On three to five hosts, a host's part of the state is three to five times as large as on 16, beside the same weights. So loads outlast the step here more than they should there.
- The new homes came after these runs. Nothing was timed on real hosts, in tight memory, or with float gradients.

## Wrong guesses

- I expected loads to get shorter. Many got longer, since sums and passes now share the links and cores with them. Only the time to the next step counts.
- With seats a joiner has many senders, and each served its owners one after another. The joiner's link then idled. Frames for all owners are now spread evenly.
- A first step's time ran from the end of the load, so its rate was shown as three times the true one.
- With float gradients, a joiner at first took all its state from survivors' memory. A fault test showed that one which misreads the store then went unnoticed, so it reads its part of a full checkpoint there again.
- A copy that owners reject first raised `Unavailable`. It is memory that changed, so it is `Diverged`, and its host is left out like any other.

## What is left

- **Muon's chain.** Going forward is the largest part of a loss, and kept leaves leave little to hide it behind. A leaver could serve its state, which would end that for notices. It needs a host with no ranks in the plan, whose death fails nothing.
- **A loss between an update and its commit** leaves the survivors a step ahead, and all of the state is loaded from the chain. Sums could be uploaded before the update, to shorten that time.
- **A joiner's link** carries its state and then the weights, and the step can't end before. It fetches nothing ahead of the stop.
- Passes wait for the load with float gradients, with a feed, and if a stage has fewer than two survivors. With stages, a leaf may be routed through a joiner and wait there.
- In tight memory, the lost part is read only after the rounds.
- `plan` still counts whole loads, with all the weights, for a preemption.

## All of it together, on the spot benchmark

One run of `python -m benchmarks.spot --hosts 8 --changes 6 --calm 10` at 291ec622, with kept leaves, the shorter limit on silence, and AdamW. It had 4 to 8 hosts of one core, and a change every four minutes.
The machine's other 23 cores were overloaded throughout, and a calm step took 20.7 s, not the 14 asked for.

| | |
|---|--:|
| kept | 92.6% |
| slower new steps | **-7.1%** |
| starting and loading | 4.4% |
| left early | 3.3% |
| redone steps | 3.3% |
| cut steps and stops | 2.8% |
| waiting to join | 0.5% |
| noticing a loss | 0.2% |

**This doesn't show 90%.** New steps cost less through the changes than in the calm stretch. That may be the machine's load, or that fewer hosts share a step better, or leaves that were computed in the time counted as loads and cut steps.
Hosts spent 85.5% of their time in new steps. A quiet machine would tell these apart. Six changes are also a small sample.

After all hosts were lost, a new step took **174 s**, of which 101 was the load. Loads with survivors took 13 to 29 s, so they were as long as the step that ran beside them.

[Cheaper changes](cheaper-changes-of-hosts.md) has since taken up Muon's chain, the time before a commit, and the joiner's link.
