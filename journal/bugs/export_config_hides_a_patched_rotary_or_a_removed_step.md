# An export's config hid a patch that leaves no operation

**Fixed** by [a rule](../export-comparison.md): an export claims a stock class only if that class, in a fresh process, gives the run's outputs on the
exported weights and real rows. Its tests are in `tests/exporting/test_stock_class.py`. The rest of this page is from before that.

It was open for such a patch of anything but the functions and layers of the model's own file, or `ROPE_INIT_FUNCTIONS`: of `ACT2FN`, say.
A fresh copy of the file still shares the rest of transformers with the module.
It was also open, with no fix tried, for a class of PyTorch's or a callable object as the patch, and for an own model over a patched file
(`patches_in_the_modeling_file_still_export_as_llama`).

**Found by:** a model tester of researchers' workflows (`export_config_hides_a_patched_rotary_or_a_removed_step`).

**How it showed:** With interpolated positions, no rotary step, or a hook that skips a layer, transformers loaded another model. 0.3.0 had it too.

**Cause:** [The check](export_config_hides_a_changed_activation_or_rotary.md) looked for the user's operations, and the model that it compared with had the patch too.

**Fix:** If the model's file has the user's functions in it, it is run afresh, and the logits are compared with that copy's. So are those of any module with a hook.
A model tester of this fix found more forms (`other_patches_still_export_as_plain_llama`), and that the copy, under the file's own name, took its place in a table of
transformers (`job_of_a_patched_model_empties_hidden_states`). It has another name now.

**Test:** The last three of `tests/exporting/test_edited_code.py`, of which two cases are expected to fail, and "skipped layer" in `tests/exporting/test_wrapped.py`.

**Cost:** Two more forward passes of one row for each such `Job`.
