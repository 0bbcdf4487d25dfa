# Held-out rows were trained through another source

**Found by:** a model, testing the `connectors` part, with `connectors/held_out_rows_are_trained_through_a_tail_or_head`.

**How it showed:** One source was the tail of another, whose last rows were held out.

**Cause:** Only whole held-out files were compared.

**Fix:** Every held-out range is compared with each other file that begins or ends as its own does.

**Test:** `tests/data/test_new_files.py`: `test_rows_that_are_split_off_are_not_trained_through_another_source`.

**Cost:** A first start reads both ends of each training file. One test of buckets had this very leak, and got other data.
