# An import's second stage lost its context length

**Found by:** a model that tested the clients (`second_stage_of_an_import_loses_its_context_length`).

**How it showed:** Its export had the base's 64 positions, and not the first stage's 128.

**Cause:** An import's own config outranked the inherited length.

**Fix:** The longer one counts, unless the user set the key.

**Test:** `test_a_second_stage_keeps_the_context_of_the_first` in `tests/exporting/test_as_loaded.py`.
