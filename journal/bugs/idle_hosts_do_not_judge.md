# A job with idle hosts ends for a wrong one

**Found by:** the promise check, in the record of storm 10108, which its check had passed. Open. It costs a restart, and no right answer.

**How it showed:** four hosts on four machines offered 2, 1, 1 and 1 ranks at TP 2. The layout gave ranks only to the first, which computed wrongly. Its steps were voided, but all four hosts ended with code 4,
and the advice to go on with at least three hosts. The guide to silent faults says that such a job repairs itself.

**Cause:** a spot check that names nobody always ends the job (`void_for_finding`). The rule that takes TP 1 to get three judges only applies at the next start. Only the reference says that judges need ranks.

**A fix to try:** don't end the job if its idle hosts could judge, or hold it.

**Test:** None yet. An expected failure on real hosts showed it in only 17 of 20 runs, since the other three gave every host a rank.
