# A start with no config adopted a cut held-out file

**Found by** a model tester of the fixes to data: `start_with_no_config_adopts_a_cut_held_out_file`.

**How it showed.** The run scored the damaged file and recorded it as its own, so `eval` took it too.

**Cause.** The recorded files were opened, and not compared.

**Fix.** They must have the recorded fingerprint, unless they are named. So must named sets (`start_with_no_config_adopts_a_cut_named_set`).

**Test.** `tests/audit/test_moved_inputs.py`: `test_without_a_config_changed_held_out_files_must_be_named`.

**Cost.** Files that were replaced on purpose must be named once.
