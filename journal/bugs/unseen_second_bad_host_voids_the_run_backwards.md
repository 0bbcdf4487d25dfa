# A second bad host that no check found had the run voided backwards

**Found by:** a lead of a fixer, a model, and shown by the simulator's check of the search's rules. It has no script.

**How it showed:** After a host was barred, another erred only where no spot check looks. Every redo differed and passed the checks, so the run went back to step 0.

**Cause:** Passing the spot checks was taken as proof that the second try was right.

**Fix:** The redo must also come out the same again, with every host in another place, where a bad core errs on other values. If the same hosts give two
results, the job ends with code 4 and voids nothing. Hosts that all err alike still pass for sound.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** Each further void takes one more generation, up to its first step that differs.
