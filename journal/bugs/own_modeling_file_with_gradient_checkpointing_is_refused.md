# A copied modeling file with gradient checkpointing was refused

**Found by:** a model tester of researchers' workflows (`own_modeling_file_with_gradient_checkpointing_is_refused`).

**How it showed:** It "computes otherwise after eval()". No release had this.

**Cause:** Checkpointing turns the cache off only in training, so the two modes had other operations for the same results.

**Fix:** If the modes differ and the cache is on, they are compared again without it. Real rows still check the module as it is.

**Test:** `test_a_copy_may_use_gradient_checkpointing` in `tests/exporting/test_edited_code.py`.

**Cost:** Three more exports in the check of such a module.
