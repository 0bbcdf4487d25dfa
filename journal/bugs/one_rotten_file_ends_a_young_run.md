# One rotten file ended a run that had only one chain

**Found by:** a model tester, from a known limit.

**How it showed:** A bit of the chain's base changed, more steps were called saved, and the next start ended with code 3.

**Cause:** A commit can read only a little of a long chain. With no other checkpoint, the job ended, though it could compute the steps again.

**Fix:** If all kept checkpoints share one base, the job sets them aside and redoes the steps from its start, against the logged digests. So no one file ends a run, unless it is a fork that has only its origin. A run that has lost several independent checkpoints still ends with code 3: that takes a failing store or machine, and a backup may save weeks.

**Test:** `tests/cluster/protocol/test_starting_over.py`.

**Cost:** The time of the redone steps. A host that misreads a young run's only checkpoint also redoes them.
