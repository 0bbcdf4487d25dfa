# Held-out passes on the fleet's step

A job with held-out data fell back to lockstep, and nearly every real job has some. A scored step's record must have its scores, and they read the masters after that step: a third set of weights, which no open step reads and which is not committed yet (trap 8).

## The design

A held-out pass is one more `OpenStep`, in `Commit.held_out`. So claims, backups, the comparison of two results, fetches, routes, the spool and the hashing of a copy all serve it unchanged.

1. The leader says in `Decided` that the step is scored. Owners then hash the rounded masters too, and report that in `Prepared`. Other steps hash nothing more.
2. When every shard is prepared, the leader opens the pass. Its name is a hash of those hashes and of the rows used, so a new leader goes on with it. An heir that prepares other masters than a wrong owner did gives it another name, and it begins again.
3. Hosts fetch the masters as a difference, and claim leaves of `leaf_rows` rows. A leaf makes no frame, and its result has exact sums.
4. The step is committed once the pass has every result. The sums are uploaded meanwhile.

| Question | Chosen | Not chosen |
|---|---|---|
| How to name the masters where a step's number stands | `masters_of(t) = -(t + 1)` | A field beside the step in `FetchWeights`, `ready`, `TryId` and every dict that a step keys. |
| Which of two copies holds them | that of step t + 1, which has no leaves then | That of step t, as in lockstep. A lost leaf of step t still needs that copy, so every host would fetch one more difference to be able to go back. |
| From what the difference leads | step t + 1's weights, which are the delay's guess at these masters | Step t's, which only the last step uses, since none follows it. |
| Who knows the sets' sizes and `[eval]` | the leader, which puts them in the table | Each host, whose settings may be an earlier leader's. |
| A loss during the pass | the pass stays open beside the step's lost leaves | To close it meanwhile would idle all other hosts for a leaf's time. |

Two things turned up while reading, before any test:

- A host with one copy and no room in its spool is ready only for the pass that its copy aims at. Aiming at whichever is not ready would swing between the two for ever. So `Commit.goes_first` says which the commit needs: the step's leaves while a total lacks any, and otherwise the held-out pass.
- Opening the pass looked like a commit to the working copies, which then dropped the early differences for step t + 2.

Spot checks take no piece of a held-out leaf, as in lockstep. A watched one would give every kind of backward call its turn without a check. So a core that errs only in a held-out pass can spoil a score, though no weight. The copy is hashed after each leaf, and a backup's result is compared.

The 9B model's scorer needs 0.28 GB a rank and 0.34 GB for the group, in arenas of 0.86 and 2.1 GB that training has anyway. That is from the allocator: no 9B pass was run.

## What a scored step costs

`journal/experiments/held_out_cost.py` runs four hosts of one core: a Llama 384 wide with 8 layers, 12 rows of 1,024 tokens, `int8-full`, Muon, and every fifth step scored. Times are means of three steps, in one run each, on a machine that others were using. Calm steps drifted between 3.2 and 4.3 s from run to run, so compare within a row.

| Seconds | Held-out batches | The scored step | The next two | A calm step | Cost, in calm steps |
|---|--:|--:|--:|--:|--:|
| the fleet's step, one copy | 2 | 5.36 | 4.71, 4.24 | 4.26 | 0.4 |
| the fleet's step, two copies | 2 | 7.37 | 5.72, 4.91 | 4.23 | 1.3 |
| the fleet's step, one copy | 8 | 7.92 | 3.98, 3.53 | 3.30 | 1.7 |
| lockstep | 2 | 3.53 | 2.97, 2.72 | 2.34 | 0.9 |

All four runs ended on one digest, and the three with two batches had one held-out loss. The first two rows differ by more than the design explains, and were not repeated. At the default of 8 batches every 100 steps, the third row is 1.7% of the time.
This job's leaves are far too quick for the fleet's step, which a test's switch forced on it. Hence its slower calm steps. Where passes fill a step, as at 9B, expect a quarter to a third of a step for each held-out batch (worked out).

## Tests

- The table's simulation scores every step or every second one in its storms, and checks each commit's scores. 104 seeds passed, of which 44 stay in the suite.
- `tests/fleet/test_held_out.py` compares three sets' scores with the reference's, for five kinds of job and five shapes of host. A loss, a join and a lost leader each come while every host is halted in the pass.
- On crowded cores, with five to seven fleets on four, three of those nine cases ran 20 times each, five others 4 times each, and a flipped bit in the masters 20 times. None failed.
- `python -m tests.promises --fleet` no longer takes held-out data out of its jobs. Seeds 2 and 5, the second with lean shapes and six rounds of changes, broke no promise in 260 steps.

## Left

- No later leaf is given out before a scored step's commit, as trap 8 asks. Nothing here needs that for safety, since a leaf begins only on a copy with its own step's hashes. Without the rule, hosts would not idle during that step's update, but the pass would wait behind long leaves. It wasn't tried.
- With `eval.every = 1`, step 1 changes step 2's quanta under the difference. By reading, each host then fetches those weights whole, once.
- `plan` counts no time for held-out passes, on either step.
