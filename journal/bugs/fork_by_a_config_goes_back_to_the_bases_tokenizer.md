# A fork went back to the base's tokenizer

**Found by:** a model that tested the clients (`fork_by_a_config_goes_back_to_the_bases_tokenizer`).

**How it showed:** Its config named no tokenizer and no `weights`, and it generated past its parent's end token.

**Cause:** The default from `pretrained` counted as the user's choice.

**Fix:** Such a config takes the tokenizer of the run that it goes on from, a script's too.

**Review:** The fix's tester found that a script's parent then handed on its base's old path (`fork_of_a_scripts_run_needs_the_bases_old_folder`). It now hands on only a tokenizer that it inherited.

**Test:** `test_a_forks_config_that_names_no_tokenizer_gets_its_parents` in `tests/job/test_lineage.py`.

**Cost:** To go back to the base's tokenizer, a config must name it.
A run on text whose inherited tokenizer has moved must name it too, and the refusal says so.
