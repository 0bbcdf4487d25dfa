# `--until` didn't keep a step that was saved already

**Found by:** a model, testing the `store` part, with `store/until_checkpoint_that_exists_is_deleted`.

**How it showed:** `train --until N` said that step N was saved, and the next resume deleted it.

**Cause:** Only a `generation` entry pinned a step, and a host with nothing to do writes none.

**Fix:** A command that ends at its `--until` pins that step if nothing keeps it, in an entry that doesn't disturb a
live job.

The first fix left out a run's last step, which an amendment can make an ordinary one
(`store/reference_until_does_not_keep_a_saved_step`).

**Test:** `tests/store/test_restores.py`: `test_until_keeps_a_step_that_was_saved_already`.

**Cost:** A `retired` entry has the new key `pinned`.
