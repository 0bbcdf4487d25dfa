# A held-out part of mapped arrays was trained on

**Found by:** a model, testing the `connectors` part, with `connectors/held_out_part_of_mapped_arrays_is_trained_on`.

**How it showed:** The slip was refused only if both sides were mapped, or neither.

**Cause:** Fingerprints were compared, and they differ between the two forms.

**Fix:** Rows are compared.

**Test:** `tests/data/test_new_files.py`: `test_a_part_of_mapped_arrays_is_known_in_memory`.

**Cost:** Up to 128 rows are read from each.
