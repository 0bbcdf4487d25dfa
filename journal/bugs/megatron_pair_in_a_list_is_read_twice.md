# A Megatron pair in a list was read twice

**Found by:** a model, testing the clients, with `megatron_pair_in_a_list_is_read_twice`.

**How it showed:** An epoch had every document twice.

**Cause:** The index was dropped only within one pattern's matches.

**Fix:** `eval` reads the pair once. A new run is refused, since a stored run's script must still give its doubled rows.

**Test:** `tests/data/test_new_files.py`: `test_both_halves_of_a_megatron_pair_are_never_read_twice`.

**Cost:** Such a list needs an edit.
