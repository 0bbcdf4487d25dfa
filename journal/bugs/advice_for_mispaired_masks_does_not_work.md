# The advice for a config that now gives other data didn't work

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** A config whose masks release 0.3.0 had mispaired was refused with "Use the run's config", which it was.

**Cause.** The same pattern now pairs them rightly, so the data has another fingerprint.

**Fix.** The refusal adds that the run goes on with the files that it recorded if the config is left out.

**Test.** `tests/data/test_easy_mistakes.py`: `test_a_run_whose_config_now_gives_other_data_is_told_how_to_go_on`.

**Cost.** None.
