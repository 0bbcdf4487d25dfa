# A fed job leaves a sound host out, and blames its memory

**Found by:** `test_a_feed_whose_rewards_never_repeat_has_one_history`, once in CI and in two of six more runs.

**How it showed:** At TP 2, hosts with one and two ranks survived a loss. The second was left out for 20 minutes, since "the job doesn't fit with its memory, 97.1 GiB".

**Cause:** Their layout had a TP group across both, so neither held the whole model for the feed. That refusal made the leader try the host with more memory alone.

**Fix:** A running fed job takes TP 1 if no host would hold the whole model.

**Test:** `test_survivors_get_a_layout_in_which_one_holds_the_whole_model`. The storm then passed ten of ten runs.

**Cost:** None.
