# Keeping finished leaves

The mechanism was [deleted in 0.7.0](#why-it-was-deleted).

## The problem

Once [every step was a checkpoint](every-step-a-checkpoint.md), a change of hosts still threw away the step under way: half a step on average, plus all that survivors computed while a silence was noticed.
With steps of minutes and a change every four, that is most of a fleet's time. Integer sums can be added in any order, so a survivor's part is as good in the next generation as in its own.
[The protocol](../docs/reference/protocol.md#every-step-is-a-checkpoint) has the rules.

## Decisions

The other options were worked out on paper, and not built.

| Choice | The other option | Why it lost |
|---|---|---|
| Ranks pause between two terms, each of which is one use of a parameter | finishing the backward pass | All hosts would wait seconds for it, and it can't finish once a link has failed. |
| The fork server seals after the kill, from counters and notes in shared memory | ranks seal when asked | A hung or killed rank would lose its whole host's sums. As it is, it loses its replica's, and only if it was within a term. |
| Sums are coded as parcels that name their values, and go straight to the new owners | leaving them in the accumulator | That sends nothing extra, but needs the same TP degree, has room for one step, and a second fault would tear what the first had kept. |
| With a delay, sent sums stay in one outbox | none, or one for each open step | With none, survivors write over a step while its loss is noticed. A second is not needed: while a step is stuck, the next stays in the accumulators. |
| An offer has a hash of the weights and quanta that it read | only the checkpoint's digest | A step checks its working copy after its passes. Kept sums would have escaped that check. |
| A stage's kept terms count only if it receives the same values again | trusting them; or dropping each sum with a leaf through the lost host | The first puts a lost host's unchecked work in a step that doesn't name it. The second drops every neighbour where lanes cross. |
| A stop in mid-step is the ordinary halt | an order to stop at a leaf's end | Waiting for all replicas idles half a leaf, which is what the halt throws away. |
| A leaver's leaves are computed again | handing its sums over | On 16 hosts with steps of 60 s that saves about 2 s, and sending 2B parameters' sums takes about 5. The log would also have to name a host outside the generation. With stages and steps of minutes it could pay. |

## Measured

On five cores of an overloaded AMD EPYC, with and without this change alone. Nothing ran on real hosts.

**One loss.** Four hosts ran `benchmarks/spot/job.toml` with 64 leaves, in steps of about 10 s. One was killed 70% into a step. All four runs had the same digest.

| | Rows computed after the loss, of 128 | That step, with its recovery |
|---|--:|--:|
| without | 128, 128 | 20.5 s, 19.6 s |
| with | 54, 58 | 12.7 s, 14.5 s |

**The spot benchmark showed no gain:** 68.4% kept with it, and 69.2% without, in one run each of `python -m benchmarks.spot --hosts 4 --changes 4 --speed 4 --batch 152 --calm 4`. Both equalled the reference.
The step after the silent loss took 5.4 s in place of 13.9. But that moved the later steps, so a notice of 7.5 s no longer reached a step's end, and became a second silence. The leader did not yet halt in mid-step for notices or joins.

**A calm job.** Each figure is a run's mean step in ms, on two hosts of two ranks with 8 leaves, but for the last line.

| Job | With | Without |
|---|---|---|
| `examples/tiny.toml` | 20, 25, 44 | 22, 25, 28 |
| 23M | 847, 854, 893 | 793, 859, 968 |
| 23M with the delay | 1097, 1127, 1137, 1146, 1170, 1251, 1271 | 1113, 1121, 1130, 1145, 1147, 1194 |
| the spot benchmark's calm steps | 15,650 | 15,960 |

The delay's means differ by 2.6%, which is within this noise, so a cost of that size is not ruled out. Only there do sums get checksums in every step. Counting a term takes 1.4 µs.

**Sealing** 253M parameters took 0.38 to 0.46 s with one shared tape, whose new pages were touched under the interpreter's lock. With a tape for each thread it takes 0.20 to 0.22 s, and gives 0.65 bytes a value.
Half of that is the weights' hash, on one thread: five were no faster, since blocks are small.

## Wrong guesses

- I left kept leaves out of a step's `rows`, to keep hosts' speeds right. An independent storm then found a step whose rows didn't add up to its batch. Kept leaves now bring their seconds too.
- I expected the simulator to catch a leader that allows sums after a void. In 120 seeds it didn't, probably since a recheck comes between, so that rule has a direct test.

## What is left

- Sealing delays the next generation: about 1.7 s for 2B parameters on five cores, by extension. A hash of whole parameters would nearly halve that.
- A loss between a step's update and its increment's commit still costs the whole step.
- Rank 0 gives out the leaves, so nobody works on while its host's silence is noticed.
- A `Feed`, TP across hosts and moved cuts keep nothing.

## Why it was deleted

Its one measurement on the spot benchmark, above, showed no gain, and the slow jobs that it was built for now take the fleet's step. Commit 3bf59fe2 still has it.
Jobs with stages, held-out data or no delay stay in lockstep, and now lose the whole step under way at each change. The only figure for that is the single loss above: 20 s for such a step, against 13 to 15. Nobody has measured it on a fleet with steps of minutes.

Three things looked like parts of it, and had to stay:

| Part | Why it stayed |
|---|---|
| The leader's permit | It also allows passes during a load, and is now `early_passes`, with the same conditions. |
| The outbox's room | With a delay, it let a rank code a whole gradient without waiting for the link, which frees the accumulator for the next step. Plain copies now get that room, which the planner already counted. |
| Halts in mid-step for a leaver | I first kept them only for a stated notice, since a halt now throws work away. The simulator's unstated notice of 15 s then took 19 s to reach the next generation, where it must take under 13. So a long notice that nobody states can now cost a step that would have fitted. |
