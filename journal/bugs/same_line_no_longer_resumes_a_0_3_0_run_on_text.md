# A run's own config was refused by the new checks of data

**Found by** a tester of the fixes to data, a model: `data/same_line_no_longer_resumes_a_0_3_0_run_on_text`. The fixes for cut shards and encoded chats caused it.

**How it showed.** A run of 0.3.0 with an empty `.gz` among its files resumed only without its config.

**Cause.** A config's data was always opened as new.

**Fix.** If it is refused, and is the table that the run recorded, it is opened as the record is. The script's third case stays as it is, with an upgrade step: a run whose masks were paired wrongly shouldn't go on so in silence.

**Test.** `tests/data/test_right_tokens.py`: `test_the_config_of_a_stored_run_is_spared_the_checks_of_new_data`.

**Cost.** None.
