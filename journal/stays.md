# Stays, seniority and the hosts that a fleet needs

## The problem

The fleet's step reused lockstep's rules about hosts, which assume that a generation is short. Model testers found nine ways in which that ended, hung or restarted a sound job. No simulated schedule had, since none had full memory or more than one bad host.
`tests/cluster/simulation/full_fleets.py` has both. On the old rules, 4 of its first 40 schedules ended a sound host or hung. On the new ones, none of 360 did.

## Who may blame the job

| Option | Result |
|---|---|
| Only hosts with committed work may be witnesses. | Not enough. The tester's bad joiners had trained for several steps before their data turned bad. |
| A witness must be in the older half of the hosts. | Not built. A scheduler with a bad image can supply any number of newcomers. |
| A witness must be among those that were admitted first. | Chosen for the fleet. Hosts that start together are equal, so a bad config still ends all at once. |
| The same in lockstep, without its rule that four proven witnesses suffice. | Not built. Each try there restarts every host, and the work moves by one place, so a bad row could take as many restarts as there are hosts. |

Seniority belongs to an agent, and not to a stay. Otherwise the oldest host would lose its standing by the very failure that it is to witness.
It is the length of the log when the host was first named. The host carries it, so it needs no new key in the log, and outlasts leaders.

One failure of an older host proves little, since a case lasts for a whole step. A schedule ended a job when a sound founder's rank was killed once, beside four newcomers whose ranks always were. So the older host must fail as often as would get it quarantined.
Those four were never left out either, since each one's kill cleared the others' counts. That rule is for lockstep, where a random kill ends a whole generation.

The first test of bad newcomers passed on the old code. They failed a second apart, so each was judged together with its predecessor's second failure, and made no new group. Three seconds apart, they ended the job.

## Tenures

A tenure could have carried the number of its stay. Ending it when the host goes needs no new field, since senders and the leader already key all they know by tenure.
That leaves a gap: a leader may die before any host has heard that a tenure ended. Renewing every tenure at each takeover would close it, but would begin all hand-overs again. So a new leader renews only those of hosts that report no earlier table.

## Room

Adding up capacities is cheaper than placing shards, but can say that there is room while the table finds none, since one shard may be 40% of a small model. The fleet would then wait with a host at hand. So `can_do_without` makes the table's own trial.

A joiner's shape could have been chosen for the least share at once. It would then spend its memory on speed, and three such hosts could hold less than the three that began the job. A bisection finds the largest share, and so gives a replacement the shape that its kind needs.

## Counting hosts that wait for an older release

Taking the lease just to count costs the old job a restart at each try. The log's history shows that a job has shrunk, but not that more new hosts wait for a job that never did. So they count each other in the store, and date their files by the old leader's renewals.
