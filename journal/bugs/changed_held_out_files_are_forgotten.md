# Changed held-out files were forgotten

**Found by:** a model that checked the record under faults (`history/changed_held_out_files_are_forgotten`).

**How it showed:** `eval`, and a resume with no config, went back to the first ones.

**Cause:** Only a run's start and its amendments recorded any.

**Fix:** A generation records its hosts' held-out tables if they aren't the run's first. `eval` reads those of its
checkpoint's generation. An amendment could not hold them: it keeps a checkpoint for good, and can't come before a
pending one.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** A new key in format 3, and a small file in `sources/`.
