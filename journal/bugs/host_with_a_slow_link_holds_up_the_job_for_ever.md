# A host with a slow link was never left out

**Found by:** the tester of `cluster`, a model, with `cluster/host_with_a_slow_link_holds_up_the_job_for_ever.py`. It is K50.

**How it showed:** The job was 30 to 160 times slower.

**Cause:** Only slow computing counted.

**Fix:** Ranks time how long each peer's frames take to arrive. A host is charged if its frames to or from most others take four times as long as usual. Comparing the job's speed before and after a join was dropped, since a small model is often slower on more hosts.

A job or a stage of under three hosts has no usual link. Its links are set against those of other stages, and against the time in which one host would compute the whole step. The end with the most slow transfers is charged. In a job of two hosts nothing shows which end is slow, but leaving out either one removes the link.

**Test:** `test_a_host_with_a_slow_link_is_left_out_unless_all_have_one` and the next three in `tests/cluster/protocol/test_unhelpful_hosts.py`.

**Cost:** Two reads of the clock for each frame. In a job of two hosts the sound one may be left out. A link with a long delay and a good rate is not seen.
