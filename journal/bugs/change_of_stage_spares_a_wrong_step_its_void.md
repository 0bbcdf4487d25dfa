# A change of stage spares a wrong step its void (open)

**Found by:** the last check of the promises, a model, in storm 10107. It traced the record, and didn't repeat it.

**How it showed:** A machine was barred, but its wrong step 29 was not voided. The step stayed unproven, every reader refused it, and a recheck began. The storm's checker wants a void.

**Cause:** A jury gave that machine another pipeline stage. Later sweeps say nothing of its earlier stage, so its mark is dropped, and those steps are only rechecked if it is found wrong.

**No fix was tried,** since the source was closed for the release. Keeping the mark would let one finding void all steps back to any change of stages, sound ones too. A jury's layout alone might keep it.

**Test:** `tests/cluster/protocol/test_moved_stages.py`: `test_a_later_bar_still_voids_the_steps_before_a_machines_stage_changed`, an expected failure.

**Cost:** The time of a recheck.
