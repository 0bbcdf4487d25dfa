# Masks were paired with other shards

**Found by** the tester of public reports and data, a model: `reports/masks_paired_with_other_shards`.

**How it showed.** With `part-1` to `part-11`, the masks' pattern sorted otherwise than the tokens', and prompts were trained on.

**Cause.** The two lists were paired by position, and only shapes were compared.

**Fix.** `data/masks.py` gives a pattern's masks to the files of their names. A list that names each mask keeps its order, because that is what stored runs recorded; a new run is refused if its list gives a file another's mask. That also covers `--set data.files` with the old file's mask left in the config.

**Test.** `tests/data/test_right_tokens.py`: `test_a_pattern_gives_each_shard_its_own_mask`, `test_another_files_mask_is_refused_but_to_a_stored_run`.

**Cost.** A run that trained on wrong pairs resumes only with no config, or with its masks as a list.
