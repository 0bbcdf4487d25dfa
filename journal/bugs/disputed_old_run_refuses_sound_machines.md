# A disputed run of 0.3.0 refuses the machines that could recheck it (a limit)

**Found by:** the operator's tools' tester, a model, as a lead.

**How it showed:** The run's dataset class stated a `fingerprint`. Sound machines were refused with code 2 as having other rows, so the run was never rechecked.

**Cause:** Such a run has no sample of rows, so a start computes one step again. That was the wrong step.

**Undone:** I let a difference at an unproven step refuse nobody, and three sound machines then mended such a run. But changed rows cause the same dispute.
The reviewer of the fixes showed that, with `changed_rows_void_a_whole_sound_run_of_0_3_0`: all steps of a sound run were voided, and its checkpoints deleted. The refusal loses nothing, and names the rewind that mends a wrong run.

**Test:** `test_it_is_refused_with_nothing_voided_and_goes_on_after_a_rewind` in `tests/data/test_stated_rows.py`.
