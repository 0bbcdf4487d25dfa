# Two hosts of a bad machine outvoted a sound one

**Found by:** a tester of the record under faults, a model (`record/two_hosts_of_a_bad_machine_outvote_the_sound_ones`).

**How it showed:** A machine with a lasting fault ran two of three hosts. The sound machine was barred, the run was voided back to step 0,
and the bad machine's steps were listed as cleared.

**Cause:** The checker and the third judge were chosen among hosts, and any two equal results won.

**Fix:** Ranks know which hosts share a machine (`training/spot_checks/judges.py`). Every round takes a piece of each machine to another. The third judge is on a third
machine, and two hosts of one machine never outvote another. With only two machines a host of each is asked, so one bad host is still named
by its neighbour and the other machine. Counting machines in place of hosts would have stopped every job whose hosts are on one.

**Test:** `tests/training/spot_checks/test_judges.py`.

**Cost:** On two machines, a fault that all of one's hosts share ends the job with code 4. So does a fault of a host that is alone on its machine.
