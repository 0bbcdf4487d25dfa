# The import turned `use_cache` off, which changed the mask

**Found by:** a model that tested models (`models/import_turns_use_cache_off_and_changes_the_mask`).

**How it showed:** With `position_ids` that skip, the run cut attention where the module didn't.

**Cause:** The capture and the check both changed the config, and without a cache transformers takes a break for a new
document.

**Fix:** The config is left alone. No graph in the sweep of transformers' families changed.

**Test:** `test_positions_that_skip_cut_no_attention_while_the_config_has_a_cache` in
`tests/models/pytorch/test_unseen.py`.

**Cost:** A script that relied on the cut must set `use_cache=False`.
