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
