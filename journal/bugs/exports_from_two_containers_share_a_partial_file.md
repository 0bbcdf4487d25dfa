# Exports from two containers shared a partial file

**Found by:** a model tester of the operator's tools (`exports_from_two_containers_share_a_partial_file`).

**How it showed:** Two containers ran `export --overwrite` into one folder. One gave 0, the earlier model was gone, and part of the new
weights were zeros. Release 0.3.0 has it too.

**Cause:** The partial file was named by the process id, which both had in common, so the second writer truncated the first's.

**Fix:** Each output draws its own number. `prepare`, `report` and `trace` share that code
(`prepare_in_two_containers_gives_zeros`).

**Test:** `tests/test_userfiles.py`: `test_two_writers_with_one_process_id_share_no_partial_file`.

**Cost:** None.
