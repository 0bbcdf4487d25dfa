# The fleet's step without the delay

## The problem

The fleet's step needed the delay, and the delay needs Muon. [Muon kept 95.7%](continuing-with-a-delay.md) of AdamW's drop in held-out loss on SmolLM2, where the bar is 99%. So the step that a 9B model needs had no recipe that passed.

## One number

A committed state decides the weights of `Spec.open_steps` steps, which is one or two. A shard has that many hashes of weights, and the table opens that many steps. Tries, totals, claims, saves, rebuilds and takeovers needed no change.

| What differs | Chosen | Not chosen |
|---|---|---|
| The next difference of the weights leads from the state that the commit drops. With the delay, one state has both ends. | The owner codes it as soon as it has prepared the step, and keeps the code. | To keep the old state until all hosts have asked, which is 12 bytes a value in place of under half of one. |
| Loads are evened out just after a commit, and an heir never had the old state. | Hosts ask a shard's donor first. | To fetch those shards whole. |
| Every host waits for those differences. | Owners send them before the commit, if memory has room. Otherwise hosts fetch and apply them after it, and the disk's 4 GB for differences go to frames. | To spool them on the disk, which is slower than the link. Or to apply them before the commit, after which one lost leaf would need all the old weights again. |
| A held-out pass reads what the next step will read. | It stays a pass before the commit, with the same hash. The copy then has the next step's weights already. | |
| How long the log names a host that has gone. | Two steps, as before. One would do, but the log's readers would have to know the spec. | |

None of these was timed by itself.

## Against lockstep

`python -m benchmarks.spot --hosts 4 --changes 4 --gap 160`, with AdamW and no delay, on four Ice Lake vCPUs of a busy machine. Each host had one core. Lockstep is the same commit without the hook for quick leaves.
Each figure is one run with two to four calm steps, so a few percent mean nothing. All steps that two runs share have equal digests.

| Job | Step | A calm step, s | Calm tokens/s | Through the changes |
|---|---|--:|--:|--:|
| 512 wide, 8 leaves of 2,048 tokens, down to one host twice (seed 6, speed 6) | lockstep | 10.9 | **1,510** | 237 |
| | the fleet's | 13.8 | 1,185 | **304** |
| 1,024 wide, 12 leaves of 4,096, one host at a time (seed 390, speed 4) | lockstep | 25.4 | **1,934** | 1,457 |
| | the fleet's | 30.1 | 1,635 | 1,604 |
| | the same, with parcels of several leaves | 28.3 | 1,738 | **1,700** |

**A calm fleet is 10 to 22% slower than lockstep, and a changing one 10 to 28% faster.** The last two rows' difference is within the drift of the cores, whose solo rows took 0.51 to 0.91 s.

My guess had been that the wait for the commit would be the cost. A step with next to no passes takes about 0.35 s on a directory. The larger cost is the host process: 4.1 core-seconds a step in both jobs, where lockstep's owner and transfers take 1.4.
Its profile was flat. Adding frames was the largest item with about 6%, and wake-ups between threads came next. All of these runs came before backups went by a leaf's progress.

## The choice

Both jobs had a change about every second step, and their restarts are cheap, since the state is 0.6 GB. Interpolated, the second job breaks even at a change every three or four steps.
On real hosts, a restart of the 2B job [cost 56 to 133 s and more](real-2b-fleet.md), and the 9B job needs stages in lockstep. So the gain grows with the model and with the step's length, and the cost doesn't.

Without the delay a job therefore takes the fleet's step only if each host has 32 TFLOP of passes in a step, which is about 16 s. That is a judgement from these runs, and no measured optimum.
Near that limit a small model on hosts that rarely change is faster in lockstep. To begin in lockstep and move at the first loss would avoid that, but `plan` could then no longer say which step a job takes. It wasn't built.

## The 9B model

AdamW's state is 12 bytes a value, where Muon with the delay has 16, and there is one total. On 64 hosts of 30.5 GiB, `choose_shape` takes one copy and no second forward pass. With 20 GB of disk, 16 hosts can hold all shards.

AdamW's shards have 4M values, so there are 2,197. The planner took the largest shard as the measure of two things, and so planned too little for both: every core rebuilds a shard at once, and a matrix's frames still come all together.
`benchmarks.one_host` ran four of the model's layers on 8 hosts with 6.5 GiB, so that a host owned 143M values, as among 64 hosts of the whole model. Half of the hosts then went. The peak was 4.9 GiB of 6.2 planned, and 7.4 GiB of disk. The whole model wasn't run.
With states on the disk, an update took 12 s on four crowded cores, and the differences 12 s more, since they read the states again. Coding them within the update would shorten that chain.
With 256 hosts and 1,536 leaves, the leader's `advance` took a median of 77 ms, and at most 0.6 s.

A step waits for its last leaf. With two leaves for each host, half a leaf of waiting is a fifth of the time, so the recipe asks for six or more. **No real fleet has run without the delay,** and `plan`'s figure for it is worked out.

## Tests

- The table's simulation passed 60 storms, and the protocol's 250 schedules of five kinds. Both stay in the suite.
- Real processes got the reference's digests and scores with AdamW, SGD and Muon, through clipping, skipped steps, joins, notices, kills, and changes in a held-out pass.
- `python -m tests.promises --fleet --no-delay --store directory` ran four storms, with 463 steps and 98 faults, and found no wrong bit. Two of them didn't pass:

| Storm | Result |
|---|---|
| seed 1 | no broken promise |
| `--wrong`, seed 4 | none |
| `--hardships`, seed 2, with `lean_shapes` and `spoilt_differences` | The second condition did no work, since lean hosts have no room for early differences. Nothing else was broken. |
| `--steering`, seed 3, with `spoilt_differences` | It gave up at step 96, waiting to pass an amendment after step 97. The job never stalled, but some 70 steps of 1.7 s on crowded cores didn't fit the storm's 120 s. So the amended steps were not checked there. |

We made no further run of learning. The recipe rests on [the earlier ones](../docs/benchmarks.md#how-well-each-arithmetic-learns) of integer sums and of `int8-full`, each with AdamW, and never together over three seeds.
