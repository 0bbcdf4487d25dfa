# A machine in doubt voided a sound run by itself

**Found by:** a tester of the fixes to voids, a model (`voids/readmitted_bad_machine_voids_the_whole_sound_run`).

**How it showed:** Two hosts disagreed, and the bad one went on alone. It voided all 400 sound steps, trained them again wrongly, and ended with code 0. No release had this bug.

**Cause:** [A void that names no host](two_host_void_never_looks_for_older_wrong_steps.md) had just been made to begin a search. One machine passes its own checks and repeats its own errors.

**Fix:** Until a host is named, only a redo on two machines or more sends the run further back. One machine ends with code 4, and voids nothing.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** A sound machine that goes on alone ends that way too, if the voided step was wrong. It needs a second machine, or a `replay` and a `rewind`.
