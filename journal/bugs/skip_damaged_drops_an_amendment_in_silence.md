# Skipping a damaged entry dropped a live job's amendment

**Found by:** a model tester of the operator's tools (`skip_damaged_drops_an_amendment_in_silence`).

**How it showed:** A backup lacked the entry of an amendment. After the advised `rewind --skip-damaged`, the run finished with other bits,
and no command said so. Release 0.3.0 has it too.

**Cause:** Only entries of steps had followed, and those carry the run's state only once in 64.

**Fix:** The entries that follow an amendment carry the state too, so the amendment outlasts its own entry. If all that had it are lost,
nothing records its step. The repair then sees its file in `specs/`, and says to give it again.

**Test:** `tests/store/test_lost_amendments.py`.

**Cost:** Up to 63 larger entries for each amendment of a live job.
