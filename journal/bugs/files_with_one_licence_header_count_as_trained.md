# Short texts under one licence counted as the same data

**Found by** the model tester of connectors: `connectors/files_with_one_licence_header_count_as_trained`.

**How it showed.** Every fork of a run on source files was refused, and so was a restart that added a held-out set.

**Cause.** One sample in common was enough, and a short file's least is an eighth of it.

**Fix.** A text under 128 KiB counts only if it is equal throughout.

**Test.** `tests/audit/test_held_out_apart.py`: `test_short_texts_under_one_licence_are_other_data`.

**Cost.** A longer or shorter copy of such a text under another name is no longer known, unless it is held out beside its original.
