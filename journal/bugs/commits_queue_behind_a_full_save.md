# Commits can queue behind a full save

**Open in part.** It is K51, from the model that measured [changes of real hosts](../changes-of-real-hosts.md). It has no script.

samebits itself makes no increment wait for a full save, and a stop puts one off. `test_increments_are_committed_while_a_full_save_is_held_up` in `tests/cluster/test_increments.py` shows the first, and `test_no_host_idles_for_a_full_save_that_falls_due_at_a_stop` in `tests/cluster/protocol/test_spot_fleet.py` the second.

The wait that was seen was probably in the store's own queue. A job with saved sums opens a quarter as many uploads for that reason. Whether that is enough needs a fleet and a real store, so no test shows it. A slow commit now [holds up training](short_grace_period_costs_several_steps.md), so it risks at most one slow step.
