# Other files were trained under the old files' mask

**Found by** the tester of clients and connectors, a model: `connectors/set_data_files_keeps_the_old_files_mask`.

**How it showed.** `--set data.files=b.npy` kept `a.mask.npy`, though `b.mask.npy` lay beside the tokens.

**Cause.** Only shapes were compared.

**Fix.** That of [masks_paired_with_other_shards](masks_paired_with_other_shards.md): a new run is refused.

**Test.** `tests/data/test_right_tokens.py`: `test_another_files_mask_is_refused_but_to_a_stored_run`.

**Cost.** None.
