# A lost rewind made audits accuse a sound run

**Found by:** a model that tested the operator's tools (`operator/lost_rewind_makes_audits_accuse_a_sound_run`).

**How it showed:** With the entries of a rewind, an amendment and a generation skipped, `log` listed abandoned steps, `replay`
gave 4 and `verify` 3.

**Cause:** A step's first record counts, and the next state was past the redone steps.

**Fix:** The state after a gap shows the amendments, faults and generation that began in it. Records from before the gap count
only up to the earliest of those.

**Test:** `tests/store/test_after_repairs.py`.

**Cost:** Steps that a lost generation redid lose their first records too. With lost entries, looking up one step reads the whole
log.
