# Three hosts of one bad machine overruled a sound log

**Found by:** a model, testing the search for older wrong steps, with `voids/three_hosts_of_one_bad_machine_overrule_a_sound_log`.

**How it showed:** A run went on as `train --hosts 3` on a machine that was wrong on every core. Its redo differed, so it voided 107 sound steps, redid them wrongly and exited with 0.

**Cause:** A void for a redo asked for three hosts, and not for two machines.

**Fix:** It asks for both.

**Test:** `tests/cluster/protocol/test_one_machine.py`: `test_they_void_no_step_whose_redo_differs`.

**Cost:** On one machine such a difference ends the job with code 4, and a person must replay.
