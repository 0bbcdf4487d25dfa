# `replay --config` blamed the moved files of an amended run

**Found by:** a model that tested the fixes of amendments (`amendments/replay_with_config_blames_moved_data`).

**How it showed:** With the run's own config and true copies of both of its files, it ended with code 4.

**Cause:** All the named files went into the config, as one dataset.

**Fix:** The files are first matched to the amendments, and the config takes only those of its own steps.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
