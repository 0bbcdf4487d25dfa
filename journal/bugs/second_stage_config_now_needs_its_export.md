# A second stage's config needed the export that it began from

**Found by:** a model that tested the fixes to imports (`second_stage_config_now_needs_its_export`). No release had it.

**How it showed:** Without that folder it didn't resume, though its tokenizer was the base model's.

**Cause:** The two tokenizers were compared by their files, which an export rewrites.

**Fix:** They are compared by what they do. The first form left out how they pad.

**Test:** `test_a_run_needs_no_export_for_a_tokenizer_that_its_base_has` in `tests/job/test_lineage.py`.

**Cost:** Such a job loads both tokenizers.
