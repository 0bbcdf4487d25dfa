# A spare leaf ends the leader

**Found by** a model tester who read the change, and at about the same time by a run on 64 real hosts. No release had it.

**How it showed.** The leader ended in step 5 with a `KeyError` for leaf 62.

**Cause.** An idle host that owes spot checks gets a spare copy of a step's last leaf. The table notes when a host took that leaf only in its next look. But the same look then asked how long each host would be busy.
That needs a host that idles while leaves are unclaimed, which only the new rule for [slow hosts](../who-computes.md) allows. No toy or simulated host owed checks in such a fleet.

**Fix.** A claim that the table hasn't noted yet counts as just taken.

**Test.** `test_a_slow_host_that_owes_checks_gets_a_spare_leaf_while_others_are_unclaimed` in `tests/fleet/table/test_leaves.py` fails without the fix. Storms there now also run with hosts that all owe checks.

**Cost.** None.
