# Steps that came again after a restore were not compared

**Found by:** a model tester, with a machine that computed wrongly.

**How it showed:** Hundreds of steps got other digests than the same log had for them, and `verify` passed.

**Cause:** Only an entry with no adopted state noted the steps that it gave up, and `restore` and `recover` always adopt one.

**Fix:** Both kinds of entry note them, unless there is evidence against them. Earlier notes outlast the entry too.

**Test:** `tests/trust/test_lasting_verdicts.py`: `test_so_must_one_that_a_restore_or_a_recovery_gave_up`.

**Cost:** None.
