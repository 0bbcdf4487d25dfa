# Tokens in another folder kept their namesake's mask

**Found by** the model tester of connectors: `connectors/other_folders_tokens_keep_the_old_mask`.

**How it showed.** `--set data.files=v2/train.npy` trained under `v1/train.mask.npy`, though its own mask lay beside it.

**Cause.** A mask was another file's only if the names differed.

**Fix.** It is if the token file beside it is another file.

**Test.** `tests/audit/test_held_out_apart.py`: `test_tokens_in_another_folder_do_not_keep_their_namesakes_mask`.

**Cost.** None.
