# A fork forgot that its parent's machine had failed a self-test

**Found by:** a model tester, on real processes.

**How it showed:** The machine that had trained the parent joined the fork's fleet, and failed its self-test. `verify` and `export` passed the fork.

**Cause:** The machine had no step in the fork, so its failure accused nobody, and only the accused are looked for among a parent's authors.

**Fix:** Every failed self-test accuses its machine. That costs nothing if it has no steps anywhere.

**Test:** `tests/trust/test_starts.py`: `test_a_joiner_that_fails_its_self_test_answers_for_the_parent`.

**Cost:** None.
