# Three hosts were advised to go on with three hosts

**Found by:** a tester of the fixes to voids, a model (`voids/three_hosts_are_told_to_go_on_with_three_hosts`).

**How it showed:** Three hosts on two machines ended with code 4, and did so again after following the advice. No release had this bug.

**Cause:** [Judging goes by machines](two_hosts_of_a_bad_machine_outvote_the_sound_ones.md), and the advice still counted hosts.

**Fix:** It asks for three machines when that is what the verdict lacked.

**Test:** `tests/cluster/protocol/test_search.py`.

**Cost:** none.
