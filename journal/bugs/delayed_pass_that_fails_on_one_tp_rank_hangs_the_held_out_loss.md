# With the delay and TP, an error in the step ahead hung the held-out pass

**Found by:** a model that tested the arithmetic
(`arithmetic/delayed_pass_that_fails_on_one_tp_rank_hangs_the_held_out_loss`).

**How it showed:** Step 5 had a token id that was too large. A job that was to stop at step 4 hung for three watchdogs,
or ended with "called different collectives", and never saved step 4.

**Cause:** Only one rank of the TP group raised, and its error lay in a future. Its thread went on to the held-out pass,
or to the next step's, while its peer was still in the failed one.

**Fix:** No pass runs ahead of a step that a held-out pass follows. And a rank's compute thread runs nothing after a
failure, so the job ends with that error and not with its effect.

**Test:** `tests/training/test_failed_pass.py`.

**Cost:** With the delay, a step that is scored on held-out data doesn't overlap the next one. It wasn't timed.
