# A deposed leader's late manifest stopped every start

**Found by:** a model, testing the `history` part, with `paused_leader_makes_a_sound_run_refuse_to_start`.

**How it showed:** The leader was paused in a commit, and wrote its manifest after its successor had deleted the folder.

**Cause:** A manifest with no mark and no description was taken for a sign of a lost amendment.

**Fix:** It is none if the log has its step's digest, or has voided that step.

**Test:** `tests/store/test_recovery_choice.py`: `test_a_manifest_that_a_deposed_leader_wrote_late_stops_no_start`.

**Cost:** The stray folder stays.
