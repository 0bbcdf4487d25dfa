# A job with idle hosts ended for a wrong one

**Found by:** the promise check, in the record of storm 10108, which its check had passed. It cost a restart, and no right answer.

**How it showed:** four hosts on four machines offered 2, 1, 1 and 1 ranks at TP 2. The layout gave ranks only to the first, which computed wrongly. Its steps were voided, but all four hosts ended with code 4,
and the advice to go on with at least three hosts. The guide to silent faults says that such a job repairs itself.

**Cause:** a spot check that names nobody always ended the job (`void_for_finding`). The rule that takes TP 1 to get three judges only applied at the next start. Only the reference says that judges need ranks.

**Fix:** A job of three hosts or more goes on if some were idle. It ends only if the same machines differ again while in doubt. If no layout has enough judges, `join` waits, and `train` ends with code 4.

**Test:** `test_hosts_that_had_no_ranks_find_out_which_is_wrong` and the next, in `tests/cluster/protocol/test_juries.py`. An earlier try on real hosts showed it in only 17 of 20 runs, since the other three gave every host a rank.

**The storms after the fix:** 10107 broke no promise. 10108 (`--store directory --wrong --no-sums --large late --round wrong`, as inferred from this journal) failed, and was not rerun.
Its disk of 1 GB was full after 5,365 steps, so hosts ended with code 75 and the run didn't finish. No check of its results failed. [The likely cause](sweep_that_falls_behind_never_catches_up.md) is fixed.
That job also ended twice with code 4, which the check accepts: once for a step with several results, and once when only two of its four hosts judged a spot check.

**Two more cases.** That record is gone, so these come from reading the rule, and either fits it. It counted only the hosts of the log's last generation.
So the job still ended if its other hosts were waiting to join, or had got their ranks before the difference was logged. It now goes on in both cases, if it has three.
The tests are `test_hosts_that_wait_to_join_find_out_which_is_wrong` and the next. The ending for several results is right: in a later record of that storm, a cut had left only two machines, and one was the bad one.

**The storms at 8a22f568,** run once each by the fixer, side by side on five cores: neither broke a promise. The longest calms took 67 s in 10107 and 11 s in 10108, whose job ended once with code 4, for several results.
10108 had [a mended wait](storm_waits_for_hosts_that_went_on.md), after a run that failed on the old one.
