# A live job could skip a step that had been taken off `train.skip`

**Found by:** a lead of a tester of the fixes to `amend`, a model. It has no script.

**How it showed:** After `amend --set train.skip=[]`, the log still let the live generation commit the listed step, and skip it. Taking
off a step that was committed already was accepted, and changed nothing.

**Cause:** An amendment's limit, `by`, came only from the steps that it added to the list.

**Fix:** It comes from the steps that are added or taken off. A new list that differs only in past steps is refused, with the rewind that it needs.
A list that names a later step may still leave out past ones, as that is how people write it.

**Test:** `tests/audit/test_amend_and_the_job.py`.

**Cost:** Ranks that have passed such a step go back to the last checkpoint.
