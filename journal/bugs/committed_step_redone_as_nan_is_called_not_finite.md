# A committed step that was redone as NaN was called not finite

**Found by:** the model tester of the clients' record, as a lead with no script.

**How it showed:** The job, or the reference, ended with code 5 and advised skipping the step, though the log had a finite result for it.

**Cause:** Only a step that ends has a digest to compare with the log.

**Fix:** Such a step has had two results, so both end with code 4 and point to `replay`. So does a job whose second try had differed before it overflowed.

**Test:** `tests/cluster/test_redone_not_finite.py`.
