# Short texts under one licence counted as the same data

**Found by** the model tester of connectors: `connectors/files_with_one_licence_header_count_as_trained`.

**How it showed.** Every fork of a run on source files was refused, and so was a restart that added a held-out set.

**Cause.** One sample in common was enough, and a short file's least is an eighth of it.

**Fix.** A text under 128 KiB counts only if it is equal throughout.

**Test.** `tests/audit/test_held_out_apart.py`: `test_short_texts_under_one_licence_are_other_data`.

**Cost.** A longer or shorter copy of such a text under another name is no longer known, unless it is held out beside its original.

A later lead, that small token files under one licence count as trained on, is no bug. They count only if the common part is over an eighth of each, which a held-out loss would show, and the
recorded samples can't tell that from a file that was extended or edited, which must be known. `--reshuffle` trains on them (`test_token_files_share_too_much_only_from_an_eighth_of_their_length`).
