# Made-up rows passed a prefix LM as a causal one

**Found by:** the clients' tester, a model (`made_up_rows_pass_a_prefix_lm_as_causal`). It was a regression, in no release.

**How it showed:** A wrapper made its mask, positions or token types from a separator token. `export` said that the stock class gives its outputs, though every real row differed by 65% or more.

**Cause:** Two fixes left a gap together. The [kept rows](imported_run_keeps_training_rows.md) had lost the separator, and code that only makes such arguments doesn't count as a branch.

**Fix:** If a module has the user's code, the kept rows keep the tokens that it compares with. They are kept only if each comparison and look-up of the data then gives what it gives on the real rows. Otherwise `export` reads the real data.

**Test:** `test_a_separator_that_sets_positions_is_not_hidden_by_made_up_rows` in `tests/exporting/test_as_loaded.py`.

**Cost:** A script whose code compares tokens with a range, or looks them up, must pass its data to `export`.

**Review:** A model reviewer found two faults. A look-up that failed on made-up values ended a sound job (`made_up_rows_refuse_training_on_sound_data`), and now only means that no rows are kept. And rows were chosen by their padding alone, so a separator in one row of 16 was missed, in 0.5.0 too (`prefix_lm_passes_as_causal_if_few_rows_have_a_prefix`). The rows now include each condition's extremes among the 256 that are sampled. A rarer separator can still be missed. Refusing every such wrapper would also refuse those that only find their padding.

A field such as `masked_ids` was then taken for a mask by its name alone (`made_up_rows_pass_other_forms`). One test now says which fields stay real.
A condition's extremes are those of its sum, since a separator may also end every row (`rows_that_branch_miss_a_separator_that_ends_every_row`).
