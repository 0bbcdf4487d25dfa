# Commits can queue behind a full save

**No fault found in a second attempt.** It is K51, from the model that measured [changes of real hosts](../changes-of-real-hosts.md). It has no script.

samebits itself makes no increment wait for a full save, and a stop puts one off. `test_increments_are_committed_while_a_full_save_is_held_up` in `tests/cluster/test_increments.py` shows the first, and `test_no_host_idles_for_a_full_save_that_falls_due_at_a_stop` in `tests/cluster/protocol/test_spot_fleet.py` the second.

The wait that was seen was probably in the store's own queue. A job with saved sums opens a quarter as many uploads for that reason. Whether that is enough needs a fleet and a real store, so no test shows it. A slow commit now [holds up training](short_grace_period_costs_several_steps.md), so it risks at most one slow step.

**The second attempt:** Three real hosts shared 6 MB/s of uploads to MinIO, and one got SIGTERM during a full save. Increments went on being committed beside it, 11 to 14 s apart against about 4 s, since they share the link. With a save by the clock the leaver was gone in 6 s, and with a `keep_every` save in 16 s. Neither run redid a step (one run each).

It has no expected failure. What is left is that two uploads share a link, which only a test of speed could show.
