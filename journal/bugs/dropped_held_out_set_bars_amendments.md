# A named set that a restart had dropped barred amendments

**Found by** the model tester of connectors: `connectors/dropped_held_out_set_bars_amendments`.

**How it showed.** An amendment that trained on the former set was refused, and so was any other once that set was gone from its bucket. 0.3.0 took both.

**Cause.** The check read the sets of the run's first start.

**Fix.** It reads only those that the hosts last had.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_set_that_the_hosts_no_longer_hold_out_may_be_trained_on`.

**Cost.** None.
