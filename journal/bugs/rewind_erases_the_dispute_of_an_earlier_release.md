# A rewind erased a dispute of release 0.4.0

**Found by:** a model tester of verdicts, with the script `rewind_erases_the_dispute_of_an_earlier_release`.

**How it showed:** `verify` passed the wrong steps that were left.

**Cause:** That release had the dispute only in the job's ending, which a rewind drops.

**Fix:** The first entry that bears on unproven steps stores what the old state implied.

**Test:** `test_a_rewind_keeps_its_dispute` in `tests/frozen/test_undecided.py`.
