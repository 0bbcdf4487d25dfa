# A training file's head was accepted as held-out data

**Found by:** a model, testing the `connectors` part, with `connectors/held_out_head_of_a_training_file_is_accepted`.

**How it showed:** Every scored row was a training row.

**Cause:** Shared tokens had to be over half of the whole set.

**Fix:** They are also refused if they are over 65,536, or lead the set with over 1,024.

**Test:** `tests/data/test_new_files.py`: `test_a_head_is_not_held_out_among_more_tokens`.

**Cost:** A set that begins with a file of just a long licence, which training has too, is refused.
