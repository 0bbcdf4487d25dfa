# A replay disputed the held-out losses of a run that a stored job had begun

**Found by:** a model tester of the last fixes to audits.

**How it showed:** Release 0.7.0 began a run with `stored_job(other, held_out=rows)`. A replay called its sound held-out losses different.

**Cause:** That run's log names the other run's held-out data, and nothing in it shows that a stored job began it. A replay trusted the record of a run's first generation.

**Fix:** In any generation of such a release, a loss that differs counts only once an earlier one on that set has been equal, which shows that the rows are the right ones. Otherwise the receipt says that it was not compared.

**Test:** The last two of `tests/audit/test_stored_jobs_held_out.py`.

**Cost:** In a run of 0.7.0 or earlier, a wrong held-out loss is only "not compared" if no earlier one of its generation is among the replayed steps. After a restart, a later one is now caught, which it was not.
