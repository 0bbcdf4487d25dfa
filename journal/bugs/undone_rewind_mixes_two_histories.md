# `recover --step` kept another trial's steps

**Found by:** a model, testing the `store` part, with `undone_rewind_mixes_two_histories`.

**How it showed:** `verify` passed, and `replay` gave code 4.

**Cause:** It compared sets of amendments, and only their order differed.

**Fix:** `last_same_step` compares the spec that each step has.

**Test:** `tests/store/test_undone_rewinds.py`: `test_it_keeps_no_step_of_another_trial`.

**Cost:** None.
