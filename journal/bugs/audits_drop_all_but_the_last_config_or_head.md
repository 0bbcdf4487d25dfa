# Audits checked only the last of several configs or heads

**Found by:** a model tester of the audits (`audits_drop_all_but_the_last_config_or_head`).

**How it showed:** `replay --config wrong --config right` and `verify --head WRONG --head RIGHT` passed, and `--data` dropped `--set
data.files`. Release 0.3.0 has it too.

**Cause:** click keeps an option's last value.

**Fix:** Two values of `--config`, `--script` or `--head` are refused, and so are both ways of naming the files.

**Test:** `tests/audit/test_brought.py`: `test_no_later_option_takes_the_place_of_an_input`.

**Cost:** None.
