# An older log dropped an amendment of 0.3.0 in silence

**Found by:** the model tester of the operator's tools (`operator/older_log_drops_an_amendment_of_0_3_0_in_silence` and
`operator/advised_fork_of_a_0_3_0_checkpoint_repeats_rows`).

**How it showed:** If the log kept one whole checkpoint, `train` went back to that and redid the later steps without the amendment. With
none, the advised fork repeated rows after a lost amendment of the batch.

**Cause:** A manifest that doesn't name its amendments was taken to have the log's, even in a generation that the log lacks.

**Fix:** For such a checkpoint, a spec in `specs/` that no entry names counts as a lost amendment, and gives code 3. With no such spec,
`train` names the checkpoint that it passes over, and the fork that keeps it. That fork checks its rows as any other does.

At first both went by generation numbers, which a start that was tried meanwhile had passed (`advised_fork_after_a_resume_repeats_rows` and
`log_that_0_3_0_tried_takes_an_amended_checkpoint`). They now ask for the checkpoint's own entry, or for steps of its generation.
Nor does a number count that `--skip-damaged` only set aside (`skipped_entries_take_an_amended_checkpoint`).

**Test:** `tests/store/test_lost_amendments.py`.

**Cost:** A fork of such a folder that changes the data or the batch needs `--reshuffle`.
