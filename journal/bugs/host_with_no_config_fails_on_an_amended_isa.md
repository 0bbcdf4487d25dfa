# A host with no config failed on an amended instruction set

**Found by** the independent check of the promises, a model: `history/host_with_no_config_fails_on_an_amended_isa`.

**How it showed.** An AVX2 host that joined after `amend --set layout.isa=avx512` ended with 2, where one with the config trained.

**Cause.** It inherited the amended value as its own, and so fell back to that.

**Fix.** An amended `layout.isa` is not inherited.

**Test.** `tests/audit/test_amend_checks.py`: `test_a_host_that_lacks_the_amended_instruction_set_uses_its_own`.

**Cost.** None.
