# Tests that failed only sometimes

CI refused two rounds of work for tests that passed when they were run alone. Each assumed a situation that it had not set up.
None was a fault of the product.

## The hang of the late host

`test_a_late_host_s_sums_are_kept_beside_the_next_step_s` hung for 900 s twice, both times on the lowest library versions.

**Wrong guesses.** The versions had nothing to do with it. Nor had the order in which ranks pause, which an earlier change mended
without having seen the hang.

**How it was found.** Three copies on two cores hung once in 40 runs. A watchdog then wrote every thread's stack, and the dispatcher's state:

| Replica | Seconds a leaf, as measured | Last step that it had left |
|---|---|---|
| 0 | 0.110 | 4 |
| 1 | 0.125 | 4 |
| 2, the late one | 0.044 | 2 |

The test held replica 2 until the others had finished 17.6 leaves of steps 3 and 4. But replica 2 had seemed the fastest by far, so the
dispatcher kept 4 leaves of step 4 for it, and the others stopped at 16. A real late host goes on or is left out, and waits for nobody's
progress. So the cycle was the test's.

## What the tests assumed

| Assumption | When it is false | Now |
|---|---|---|
| Every replica gets leaves. | One slow pass makes a replica sit out whole steps. | `even_claims` in tests/training/speeds.py ignores speeds, and keeps a leaf for each. |
| A planted delay is all that the stopwatch sees. | A starved replica seems as slow. | `set_leaf_seconds` counts only the delay. |
| With a huge `checkpoint.every`, the base stays step 1. | An interim save comes after 17 increments, which take about 17 s. | Hooked hosts make one only if the test asks. |
| The latest pass is one step past the update in hand. | Passes have a low priority, and can be late. | Each rank notes the step that it is in. |
| Every step's directions are held. | A slow write makes the next step skip its own, and only 48 are kept. | That test waits for each write, and keeps 500. |
| With a delay, sums that were sent are kept. | They left while the outbox had the step before. | The tests that count leaves wait for the outbox. |
| Hosts that start together are in the first generation. | One starts alone, and is refused its two stages. | `cluster.min_hosts` |
| A live host's heartbeat file changes every 2 s. | An `fsync` stalls. | Only the dead host's turn times out. |
| A log that is two steps past its checkpoint waits for the held sums. | A commit is merely late. | The test also looks for the held rank's shard. |
| A process that has opened a pipe is reading it. | SIGTERM comes just before the read, and Python's handler waits until that returns. | The test waits until the process sleeps. |

The first three, the seventh and the last were seen to fail. The others were found by reading. The last needs no samebits: a plain Python
process on busy cores put off 28 of 19,526 such signals, and none of 26,072 once it was asleep.

The interim save explains both ways in which `test_a_loss_during_muons_long_part...` failed. Either the load began at that very save, or
the two survivors had made it and held its shards, so that nothing came from the store. Forcing such a save in generation 2, and killing the third host,
gave CI's failure again, with the same count of bytes.

Turning those saves off took them out of the kills at random moments too, as the review of this change pointed out. That test now asks
for them, and gets far more than it did by chance.

## How to look for more

Repeats on idle cores found nothing. These conditions are harsher than CI's: 7 pytest workers on 4 cores, and on each core a process of high
priority that spins for 0.05 to 0.6 s about every 2 s.

## Two refusals by CI

| Failure | Cause | Now |
|---|---|---|
| The test of 1,024 ranks waited 120 s for a step. | It needs about 220 core-seconds, and its ranks are in one login session. Linux shares cores among sessions, so they got as much as one host of another test. | It runs after the others, with the same limits and workload. |
| `test_parcels_that_overlap_are_never_added_twice` counted a second generation. | Its hosts were killed one after another, and the survivor rightly began one. About a dozen tests assert after such a kill. | `kill` stops several hosts before it kills any. `test_sessions.py` shows the race. |
| `test_missed_hash.py` found no follower with a large shard. | By reading: the first host can begin alone, and a starved one hands its shards over. | It waits for two owners, and its hosts' paces are fixed. |

I first stopped every launcher before its kill. That would have turned a lone host's crash into a silence for the others, so only kills of several hosts do it.
A model that had not written these replacements read them, and found each as strict. Whether a starved job of 1,024 ranks still deposes its leader was not tried.

Three unchanged hosts also trained Tiny Shakespeare's bytes on the fleet's step, with Muon and the delay, through a kill and a join. All nine digests were the reference's.

## The second hunt

Three of four whole runs had each failed one test. No failure below was traced to the product.

| Failure | Cause | How it was shown | Now |
|---|---|---|---|
| A storm "calls (13, 118) interim, but no increment came before it" | The check was a day older than three more kinds of interim save. Step 119 was scored, and ranks save before a held-out pass that may take over 5 s. | With `--with long_evaluations --round leave_in_a_long_evaluation`, the same storm gave that line for step 34. | `tests/promises/interim.py` asks the record for one of the three causes, and refuses the flag on a save that the user set. The protocol's page had lost those causes, and has them again. |
| A slow link "failed" in `test_peers.py` | The relay read 400 bytes every 2 ms, so the sender's window was closed for over a second. TCP's own time-out is 1.4 s there, and the kernel doesn't count in ticks. | With 4 or 10 ms between packets it always failed, with "Connection timed out". | That relay queues what it is sent, as a slow link does. It passes with 10 ms. |
| "`status` didn't name client 13, which misreads" | The storm saw a term of 32 s, and then started a command to read the page. Under load a host took up to 37 s to start. The log had 3 s between two terms, and no other moment fits. | From the log that the test left. Its record was lost. | The storm reads the page again, unless the same term is still on afterwards. |
| In the feed's storm, a host "ended with -9", and no fault was noted | Probably another test's. At its end, a test killed the session of each launcher, long dead ones too. With 32,768 ids, an id came round in about 160 s. Nothing in the product or the storm kills a launcher unnoted. | Not shown for that failure: five repeats passed. `test_sessions.py` shows that `session` took another's processes. | `session` ignores an id that now belongs to a process which isn't this one's child. |
| The guide's test counts two hosts | One could finish the three steps alone. | By reading. | `--min-hosts 2` |
| Storm 60 gave up at its moment `pair` | An owner that adds wrongly bars itself, as documented, so two machines don't end undecided. | The repeat met that case, and broke no promise. | The round allows that outcome, only in a fleet and only for wrong adding. |
| Storm 63 found no local file to damage | The round looked once. In three looks, the hosts had 13, 11 and 3 such files. | Not reproduced. | The round looks again after the next loss, and gives up if it never finds one. |

**Wrong guesses.** I took the interim save for a fault of `ChainTracker`, but a job with `checkpoint.every` saves no sums. I took the link's failure for late ticks, which the code
already allows for. And I took storm 63's hosts for ones that had drawn no disk, but with `disk_bytes = 0` on all of them there were still files.

The new check of a save before a held-out pass can't see the ranks' stopwatch. It asks only that the next step is scored, and that the generation is over 5 s old.

The hunts ran 8 or 9 workers on 6 cores, at times beside compilers and storms. The first had `tests/fleet`, `tests/promises` and `test_peers.py`, and met the second and third failures above.
The second had 199 process tests of the fleet, of inference across hosts and of kept state, and all passed. The third had the storms and the newest tests, and met the fourth failure. Each ran once.

## The third hunt

CI refused a round for `test_the_generation_outlasts_the_outage`, and that was [the product's fault](bugs/stores_outage_is_charged_to_a_sound_host.md). The rules that leave out slow hosts were new, so this hunt also logged every debt of over 2 s. That shows a near miss in a test that passes.

169 tests with real processes ran once, on four cores beside four busy sessions. Only hosts that a test had paused, held or cut off ran up such a debt. The nearest to its limit was a paused host process, with 12 s of 15. One test failed. Another 94 ran beside three busy sessions, with no debt at all, and one of those failed.

| Failure | Cause | How it was shown | Now |
|---|---|---|---|
| `test_shards_that_fit_nowhere_wait_for_enough_joiners` got no notice. | Its first host began alone, and so took all shards, beyond the capacity that the test gives it. The two survivors then had room. | It failed alike with two hosts started 20 s late, and passed so with the fix. | `FleetRun.begin` has the first generation wait for all its hosts. |
| `test_two_hosts_of_one_machine_have_a_third_fail_a_test_of_its_own` got a void that named nobody. | A crowded host's leaf got a backup, which showed two results before any spot check. The job then rightly rechecked and voided. Every test of a wrong pass in that file can meet this. | From the hosts' output. With backups turned off, another of those tests failed alike, through a spare leaf. With backups made eager, 4 of 6 runs failed, and none of 6 with the fix. | Once a host has erred, their leader overlooks a leaf's two results, so the spot checks alone must find the host. The table's tests, the simulator and the storms keep that comparison. |
| Two cases of `test_the_sanitizers_find_nothing` hit their 900 s. | They ran in the login session of pytest's workers, and Linux shares cores among sessions. | On crowded cores, four busy programs got 0.04 of a core each in a shared session, and about 0.26 each in their own. | Their builds and runs have sessions of their own. |

The trap `no backups` stopped only those for late leaves, and not those for slow hosts. It now stops both. That was found by reading.

## A limit that a lone toy host couldn't keep

The fleet's schedule `commands 18` with 24 leaves failed once leaves went to the earliest finisher. The new timing drew other faults, which left 33 steps to one new host with no sum.
Such a toy takes one leaf in each tick of 0.1 s, and misses a tick whenever its claim is late. It took 2.7 s a step before that change and 3.0 s after, each counted over 30 s, and the schedule allows 90 s in all.
Nothing stalled, and no leaf was computed twice. Now each new step of such a lone host gives back the 2 s that its 20 extra leaves' ticks take. Every other schedule keeps the 90 s, and so does a stall.

## A warning from an earlier test's garbage

`test_even_if_only_the_backup_had_heard_of_it` failed in one run of CI, on source that had passed. The same check passed five times on the files that it left, so the run's state was right.
The test took the first warning of any kind, and the garbage collector warns of an earlier test's open file whenever it happens to run. That cause is inferred, since the warning wasn't printed, but planted garbage gave the same failure.
The test now leaves out the collector's warnings, and so does one other that read all of them.
