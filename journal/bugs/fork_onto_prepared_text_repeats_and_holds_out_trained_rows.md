# A fork took the prepared tokens of its parent's text for new data

**Found by** a model tester of the audits: `fork_onto_prepared_text_repeats_and_holds_out_trained_rows`.

**How it showed.** It started again at row 0, and could hold out rows that had been trained on, with no message.

**Cause.** A text was known only by samples of its bytes.

**Fix.** A run also records samples of each text's tokens, and a fork compares those with token files, in both directions. For a run of 0.3.0 or earlier they are made again, if its text is still there.
The first fix missed held-out texts and single files of a source (`text_is_held_out_after_its_tokens_were_trained_on`), and failed if the old tokenizer's hub was out of reach (`fork_of_030_text_run_needs_its_old_hub_tokenizer`).
It also refused short texts that share a licence (`short_texts_with_one_licence_count_as_trained`), so one of under 32 Ki tokens counts only whole.

**Test.** `tests/audit/test_other_forms.py` and `tests/frozen/test_text_tokens.py`.

**Cost.** Such a fork needs `--reshuffle`. `samples` has one more entry for each source of text, and for each of its files if it has several.
