# A fork of a checkpoint that an older log took up was accused

**Found by:** a model, testing the new code, with `data/fork_of_a_caught_up_checkpoint_is_accused`.

**How it showed:** `replay --from 1` gave code 3 for a sound fork. No release had it.

**Cause:** It looked for the fork's digest only in the parent's records of steps.

**Fix:** The parent's checkpoints count too.

**Test:** `tests/store/test_restores.py`: `test_a_run_with_an_older_log_can_be_amended_and_forked`.

**Cost:** None.
