# A store's outage or stall was charged to a sound host

**Found by:** CI, in `test_the_generation_outlasts_the_outage[down]`. A model tester had found the random stalls.

**How it showed:** After an outage, a sound host was left out for "slow uploads", and lockstep began a new generation. A fleet left out an owner that got over an outage late, or whose uploads were stalled twice in a row. Two stalled renewals deposed a leader for "slow commits". No bit was wrong.

**Cause:** Lockstep excused only the leader during an outage, and a fleet's debts grew through one. A leader's last slow upload or renewal counted until its next had ended, so one stall was charged for later waits too.

**Fix:** `Outages` says until when no wait counts, for both kinds of step. `StoreDebts` leaves out a host's longest wait that has ended, and sets its recent waits against the others'. A leader's uploads or renewals must be slow three times in a row. [holding-up.md](../holding-up.md) has the options.

**Test:** `tests/cluster/protocol/test_store_stalls.py`, and `test_so_they_do_if_a_store_that_stalls_at_random_picks_one_twice_in_a_row` in `tests/fleet/table/test_waits.py`. The test that CI failed is unchanged.

**Cost:** A host that is late in every step stays about one step longer, and a slow leader for up to two more renewals. That was not timed.
