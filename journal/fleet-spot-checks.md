# Spot checks in the fleet's step

## The problem

Lockstep's checks rest on three things that the fleet's step lacks. All ranks choose the same kinds from the same totals, the outcome joins an all-reduce, and every rank computes every decision.
Spot checks are on by default, so without another schedule the new step would serve no default job. The sampler, the pieces, `Schedule`, `Coverage`, `Clearing`, the choice of a third, and all of the log's rules are shared.

## Choices

**A piece counts for what was committed when it was taken, and not for its own step.** A host may compute a leaf of step 8, and then redo one of step 7. So a good piece of step 8 says nothing of step 7.
Its turn is the first step that its host didn't know to be committed. That costs a step or two of lag, and needs no order among a host's leaves.

**Hosts report their turns as a state, and the leader keeps almost nothing.** For each kind it takes the oldest turns of all hosts that the log names, where a host has at least the log's turns and its machine's `since`.
A new leader, a departed host and an unheard one are then one case: a report is missing, and the log's turns stand in for it.

| For joiners | Why not, or why |
|---|---|
| They inherit the fleet's turns, as in lockstep. | There a kind moves on for all at once. Here each joiner holds every kind back until it has had a sweep of its own. Without the floor below, 3 of the 34 tests of schedules that I ran failed. |
| Clear nothing while a departed host is named. | A fleet that loses a host every other step would never clear one. |
| **Chosen:** a machine needs no turns for the steps before it came, and a departed host counts with its last report. | With 40 hosts, of which one is replaced in every step, clearing stays within 16 steps of the last. A calm fleet is within 12 (simulated). |

**An idle process gets work to check, and no credit.** Lockstep counts the turns of an idle rank once each kind has been drawn after its last work, so that work has had one check, not three.

| For an owner that has lost its last shard of some kind | Why not, or why |
|---|---|
| Count the turn, as lockstep does. | Its last updates would be cleared with no check of that kernel. |
| Count the pieces that it judges for others. | If only one host has AdamW shards, all others need three of that host's pieces. |
| **Chosen:** it keeps a piece of each kind from the first call on, and computes that again. | It is local, and bounded by 8 MB a kind. |

Ranks keep no such pieces. A piece of attention can't be cut, and eight ranks of a 9B model would hold about 1.2 GB (worked out). So replicas take turns, and the table gives an idle host a leaf that another has too.
To give it a real leaf first would have let a slow host hold up the step.

**Hosts pick their judges from the roster.** The table only says which hosts have started. The design had it name a judge for each host, but then a lost judge costs a round trip to the leader, and the piece must wait for it.

**Both hosts of a difference ask a third.** If only the giver did, a wrong host that is preempted just then would go unnamed. If only the judge did, a flip in its memory would convict a sound giver.
So the giver sends a checksum, and a judge whose copy no longer has it accuses nobody. When two hosts of one machine oppose a third, each party's host process redoes the piece and the self-test.

**The leader's decision is a piece, in every step.** Its own host has another machine conclude again from the same totals, and the commit waits for that, beside the update and the upload. Second tries are checked too.
To have every host do so would send 73 KB to each of 256. With 577 shards and 128 leaves the redo takes 4.9 ms.
Not checked by another host: the leader's sum of the shards' digests, and a record's metrics. Neither changes a bit of the state.

**Rounding needed nothing new.** `convert (update)` is a kind like any other. An owner also rounds twice, for the hash and to serve, and NumPy redoes a sample.

## The cost

`journal/experiments/fleet_spot_checks.py 60 3 train.batch=24 train.leaf_rows=4` ran model S on three hosts of one core, with the default budget and with none, in turn.
The machine's load was 70 to 130 on 32 cores, and the time ran out after two pairs.

| Pair | Off, s a step | On | Charged | MB a host and step | Pieces of 29 kinds | Cleared, of 60 steps |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 1.089 | 1.053 | 0.92% | 2.9 | 392 | 20 |
| 2 | 1.323 | 1.451 | 0.92% | 3.7 | 473 | 28 |

So the budget holds by its own account, which has the measured CPU time of giver and judge, and 2 ns for each byte. The wall times differ by -3% and +10%, and can't resolve 1%.
All of a host's bytes are charged to it, where lockstep charges each rank its own, since they share one link.

These are outside the budget. Each is the least CPU time of five.

| | |
|---|--:|
| counting a call in a rank, which it does in every leaf; in an owner | 0.6 µs; 2.5 µs |
| a report's part, for 8 ranks and 29 kinds | 250 µs, 545 bytes |
| the leader's merge of 256 hosts, in each step | 5.5 ms, from 30 ms with a dict for each host |

## Wrong guesses

The seeded schedules in `tests/fleet/checks/schedules.py` hold the log against every piece that has really passed. The first version failed 2 of 40. Those that I traced came after a machine had restarted.

- I took any leaf to show a rank's kinds. An abandoned one shows only some, and the machine's earlier steps were then cleared by those. That left 11 failures in 400.
- I then capped each host's turns by the step up to which its kinds are known. It is needed in principle, but mended none of the 11.
- Their cause was that the leader merged only the kinds in present reports. When the only host with some kind went, that kind was forgotten, and a new leader let it lapse before it had heard the old hosts.
  It now keeps every kind that it has seen, and lets none lapse until those hosts have finished a leaf. No schedule of 400 fails.
- Two of my first tests on real processes waited for a wrong owner that owned nothing, since the tiny model has only two large shards. Another waited 353 steps for a flipped last bit to change a step, which integer sums round away.
  Two found real bugs: [a sound heir was barred](bugs/sound_heir_barred_for_a_wrong_owner.md), and [different sums were not logged](bugs/different_sums_left_earlier_steps_standing.md).

## What is left

- A machine that restarts or comes back clears its old steps by the kinds of update that it has now, as in lockstep.
- If a backup leaf's result differs from the first, nobody looks. That would be a free check of a whole forward pass.
- A host that never finishes a leaf holds all clearing back for 1,000 steps.
