# A script whose key 0.3.0 ignored no longer resumes its run

**Found by:** a model that tested the fixes to models (`models/unedited_scripts_of_stored_runs_no_longer_resume`). The
script's other cases concern only runs of code that was never released.

**How it showed:** The unedited script of a run of 0.3.0, with `pretrained(..., sliding_window_pattern=2)`, was refused for
another graph.

**Cause:** That release ignored the key, and [it counts now](pretrained_keys_do_not_replace_those_of_the_config.md). The module
was built before the `Job`, so the earlier trace had the key too.

**Fix:** If the two ways give other configs, the earlier trace loads the module again, as 0.3.0 did. That is tried only for a run
that recorded the same keys, so adding one is still an edit.

**Test:** `tests/models/pytorch/test_ignored_key.py`.

**Cost:** Such a resume holds the model twice while it compares.
