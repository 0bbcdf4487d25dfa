# transformers 4 missed keys of an import's export

**Found by:** the clients' tester, a model, as two leads.

**How it showed:** transformers 4.57 failed to load a Qwen3-MoE. It loaded an Olmo 3 with two rotary bases at its default base, and the logits were off by 54%.

**Cause:** transformers 5 writes `num_local_experts` where 4 reads `num_experts`. And 4 has only one base for Olmo 3, so the export gave it none.

**Fix:** The export has both names for the experts. Rotary bases that 4 can't express are written as null, so that it fails instead of guessing.

**Checked:** Tiny models of 42 other families were saved by 4.57, imported, exported and read by 4.57 again. All agreed to 1e-12. Nomic BERT's split tensors stay split: transformers 5 loads them rightly, and 4 has no such class.

**Test:** `test_transformers_4_takes_no_default_for_a_setting` in `tests/exporting/test_as_loaded.py`.
