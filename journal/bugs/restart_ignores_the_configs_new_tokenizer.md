# A restart ignored its config's new tokenizer

**Found by:** the clients' tester, a model, with `restart_ignores_the_configs_new_tokenizer`. Release 0.5.0 has it.

**How it showed:** `data.tokenizer` was added to the config of a run on token files. The resume passed, and the export had the base model's.

**Cause:** A restart compares specs, and such a tokenizer is only in the sources.

**Fix:** A config's tokenizer must be one that the run has had, by name or by behaviour. The refusal names `amend`. One that can't be read may have moved, and passes.

**Test:** `test_a_restart_with_another_tokenizer_needs_an_amendment`.

**Cost:** Both tokenizers are loaded if their names differ.

**Review:** A base without `tokenizer.json` counted as one that had moved, so the key was still ignored. Such a base now counts as having none (`test_a_restart_cannot_add_a_tokenizer_that_its_base_lacked`).
