# Three hosts on two machines can't name a bad one

**Found by:** a model tester of faults, with the script `three_hosts_on_two_machines_cannot_name_a_bad_one`.

**How it showed:** A bad host that was alone on its machine failed a spot check, and all three hosts ended with code 4. No wrong step was kept.

**Cause:** Two hosts of one machine may share its fault, so they can't outvote another machine. The results alone don't tell this case from its mirror image.

**Open.** The tester's idea, a self-test in the ranks that differed, would decide faults that last. It was not built, for lack of time.

**Test:** `test_two_sound_hosts_of_one_machine_go_on_without_a_bad_host_of_another` in `tests/cluster/protocol/test_juries.py`, which is expected to fail.
