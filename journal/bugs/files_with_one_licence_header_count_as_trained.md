# Short texts under one licence counted as the same data

**Found by** the model tester of connectors: `connectors/files_with_one_licence_header_count_as_trained`.

**How it showed.** Every fork of a run on source files was refused, and so was a restart that added a held-out set.

**Cause.** One sample in common was enough, and a short file's least is an eighth of it.

**Fix.** A text under 128 KiB counts only if it is equal throughout.

**Test.** `tests/audit/test_held_out_apart.py`: `test_short_texts_under_one_licence_are_other_data`.

**Cost.** A longer or shorter copy of such a text under another name is no longer known, unless it is held out beside its original.

Small token files under one licence had the same fault. It was first dismissed, until a model tester showed that one such file in a large set barred every fork (`unchanged_fork_is_refused_for_a_licence`).
Short files on disk that together are under an eighth of their set now count only with both ends (`test_a_small_part_of_a_set_counts_only_if_both_its_ends_are_known`). Weighing each alone let many cut shards pass (`many_short_shards_that_were_cut_are_new_data`).
Others still count from a common part of over an eighth of each, since the recorded samples can't tell that from a file that was extended or edited.
