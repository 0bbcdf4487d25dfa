# An old run predicted at its loss's temperature

**Found by:** a model that read the documents (K27).

**How it showed:** A distilled student of 0.4.0 or earlier could give divided logits.

**Cause:** Such a run has no record of its output.

**Fix:** Its scaled logits must be named, as for `generate`. The rest of K27 was mended in 0.5.0: see `test_several_functions_of_one_layers_result_need_a_name`.

**Test:** `test_a_run_without_a_record_of_its_output_predicts_no_scaled_logits_unasked` in `tests/inference/test_policies.py`.
