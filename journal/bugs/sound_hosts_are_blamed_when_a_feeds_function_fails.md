# Sound hosts were blamed when a feed's function failed

**Found by:** the tester of `cluster`, a model, with `cluster/sound_hosts_are_blamed_when_a_feeds_function_fails.py`.

**How it showed:** All hosts without the script were put in quarantine.

**Cause:** The leader left out the only host with the function.

**Fix:** Hosts say whether they have it, and a lineup keeps one that does.

**Test:** `test_the_only_host_with_a_feed_trains_even_in_quarantine` in `tests/cluster/protocol/test_going_on.py`.

**Cost:** none.

**Again, and a second fix:** A function that has raised is no longer called in the same process, so its only host has to leave. The leader then started the others without it, and blamed them. A lack of the function now counts against no host. They try three times, in case a script comes, and then all end with 75, as the guide says. We didn't make them wait, since the guide promises that end.
The tests are `test_hosts_without_the_function_all_end_with_75_and_none_is_blamed` and the next, in `tests/cluster/protocol/test_feed_callers.py`.

**The script still fails,** on its last condition: 30 more steps, though nobody starts the feed's script again. That takes another call in the process whose call had raised, which [gave wrong rewards](failed_feed_is_called_again_with_stale_answers.md). Release 0.5.0 made that call in a new copy, and went on. So a passing error now ends a job with only one script, with its traceback, even beside hosts that have none. Two models that had not written the code agreed, and one of them showed the shifted rewards again.

**With more scripts** the job goes on. With three or four of the four hosts running the script, two calls that raised in a row left no sound host out, in one run each.
