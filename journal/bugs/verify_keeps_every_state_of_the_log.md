# `verify` kept every state of the log in memory

**Found by:** the model that ran [the long soak](../two-weeks-on-one-machine.md). It is a part of K54, and has no script.

**How it showed:** A log of 2.6 MB took 13.5 MB once it was read. Two weeks on a spot fleet can store 8 GiB.

**Cause:** The reader was meant to keep each folded state, which shares its parts with the one before. It kept the decoded copy instead. And each generation's entry repeats up to 1,024 authors.

**Fix:** It keeps the folded state, and takes equal authors from the generation before. That log now takes under a quarter of its stored size. Each step's own record is still held.

**Test:** `test_a_survey_holds_what_its_entries_repeat_only_once` in `tests/store/test_many_generations.py`.

**Cost:** none.
