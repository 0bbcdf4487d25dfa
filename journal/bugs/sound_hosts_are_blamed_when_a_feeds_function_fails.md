# Sound hosts were blamed when a feed's function failed

**Found by:** the tester of `cluster`, a model, with `cluster/sound_hosts_are_blamed_when_a_feeds_function_fails.py`.

**How it showed:** All hosts without the script were put in quarantine.

**Cause:** The leader left out the only host with the function.

**Fix:** Hosts say whether they have it, and a lineup keeps one that does.

**Test:** `test_the_only_host_with_a_feed_trains_even_in_quarantine` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** none.

**Open again:** The script fails. A function that has raised is no longer called in the same process, so its only host has to leave. The leader then starts the others without it, and blames them. They should wait for a host with the function. `tests/cluster/test_open_limits.py` has an expected failure.
