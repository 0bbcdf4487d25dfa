# A damaged Arrow file crashed `prepare`

**Found by:** a model, testing the `connectors` part, with `connectors/damaged_arrow_file_crashes_prepare_or_passes`.

**How it showed:** One flipped bit gave a segmentation fault, or another column's text.

**Cause:** pyarrow follows offsets unchecked.

**Fix:** Each batch is validated in full. A string that isn't UTF-8 is still only a bad row.

**Test:** `tests/data/test_whole_inputs.py`: `test_damaged_offsets_are_refused`.

**Cost:** One more pass over each batch, not measured.
