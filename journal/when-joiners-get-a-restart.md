# Changes of hosts: joiners, small hosts, places and upgrades

## When a joiner gets a restart

Every joiner stopped the whole job, within a second of its arrival. Under churn, stops for joins took 61 of 365 s. A host in a crash loop cost two restarts in each round.

| Rule | Why not, or why |
|---|---|
| Wait a fixed time for more joiners | Any one time is wrong for 4 hosts or for 256. |
| Wait until the joiners' idle time equals a restart's cost | Worked out, not built. If no other change comes, it pays twice, and with changes minutes apart that is the usual case. |
| **Restart if the joiners would add more before the next change than a restart wastes** | Chosen. A calm job takes them in at once, as before. |

A restart's cost was first measured from the last step before it. That counted the 15 s in which a cut link is noticed, and kept a host out that should have been tried again.
It now runs from the generation's start, so it leaves out the stop's save, and errs towards letting hosts in.

These are single runs of 24 hosts with sleeping rows, steps of 1.5 s and saves of 6 s. Each pair ran at the same time, on four cores. "After" has all the changes on this page. Every digest equalled the reference's.

| Time kept | Before | After |
|---|--:|--:|
| a host that is killed every 20 s | 47% | 58% |
| about 20 mixed changes in 6 minutes, with a save as often as possible | 39% | 45% |
| another such schedule, with default saves | 23% | **19%** |
| its part in which replacements come every 10 s | 10% | 33% |

With default saves it lost overall. Redone steps rose from 105 to 135 s: a join's stop is also a save, and there were fewer. So the rule needs frequent checkpoints to pay. It was not measured with logged sums.

## A small joiner

Layouts that leave a host out ranked last. So one host with little memory made six others recompute, or split into as many as seven stages. A job that is resizing now also plans without its small hosts, and takes the faster layout.
They stay in the generation with no ranks, so no quarantine runs out and restarts the job. The rough estimate doesn't cover stages, so there it compares their number. A small host's arrival still costs one restart.

## Places

Hosts were sorted by name, so a replacement shifted the blocks of all hosts between its name and the lost one's. They now keep the last generation's order, which the log has. The bytes that this saves were not measured.

## A rolling upgrade

A newer host was refused with code 2, so replacing hosts one by one drained the job. If it only waited for the old job's end, the job would shrink to one host first. If it took over at once, one stray host would lock all the old ones out.
Waiting hosts can't count each other without a leader. So one takes the lease when the old job has halved, counts who calls, and gives way if more are old. That trial costs the old job a restart.

The first version read the log at once, while the old leader was still committing, and lost its slot. It now waits half a time-out first.
With four real hosts of release 0.4.0, the new ones took over at the third replacement. `verify` passed, and so did a replay of the last 31 steps.

## The leader's scans

It looked over all hosts at each message, and each host sends several a second. While ranks train, it now does so after news, and otherwise 20 times a second.
In the simulator, a wake-up with no news went from 2.4 ms to 0.005 with 1,024 hosts, and their start from 23 s of CPU to 5.

## A small joiner's restart

The leader now chooses the layout with the joiners before it stops for them, if all of them are small. If none would get ranks, they wait for a restart that has another cause.

## A very slow host

I expected the last leaf to be the trouble, and first meant to mend the dispatcher. But a slow host also owns a part of the state, and its update holds up every step however few leaves it takes.
A leaf can't be given to a second host either, since its terms are already in the first one's sums.

So the leader keeps an account for each host under half the median speed: how much longer it computed than the others, plus how much later it reported the step, less what its rows saved. No new message was needed.
A fixed limit on speed would have thrown out a small machine that still helps a job of three.

Four real hosts trained a model of 5M parameters, and one shared its core with 30 busy loops. Steps took 1.9 to 2.8 s. After 16 steps and 48 s it was left out, and they took 0.9 to 1.6 s.
A host at just over half speed, one with only a slow link, and any host of a pipeline are not caught.

## A leaver and a held-out pass, without saved sums

A scored step is logged only with its scores, so a save of it can't be committed before the pass ends. The leader now orders a save of the step before, if the last pass took over 15 s.
A leaver then halts the job as it does with sums, and one step is computed again. With `checkpoint.every` or `checkpoint.seconds` no save is added, and the leaver waits as before.

## Authors

Each generation's entry named every machine that the run had had: by calculation 9,000 ranges and 350 KB after two weeks of a change every four minutes, and again in each step's `run.json`.

| Option | Why not, or why |
|---|---|
| Forget old names | A step with no name counts as any suspect's. One bad newcomer would then have the job recheck every old leaver's last steps. |
| Log only the new ranges, and fold them | The state is written far more often than a generation's entry, and would still grow. |
| **Old names in a Bloom filter** | Chosen. A false match costs only a longer recheck. A dispute about a step that old no longer puts its absent authors in doubt. |

## Not done

`Begin` and `Stepped` still grow with the square of the hosts. The state's `elections` grow by a number for each generation.
