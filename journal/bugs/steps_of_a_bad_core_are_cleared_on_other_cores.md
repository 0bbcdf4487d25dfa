# Sweeps on other cores cleared a bad core's last steps

**Found by:** a tester of the record under faults, a model (`record/steps_of_a_bad_core_are_cleared_on_other_cores`).

**How it showed:** A host left, and its replacement got other CPUs of the same node. The wrong steps were then listed as cleared.

**Cause:** A machine counted as back if it had as many hosts under its name as before.

**Fix:** A generation's entry says which cores each machine has, or last had. One that is back on others is `thinned`, so its unswept steps stay
listed. Cores are known by the boot, the hostname and the set of CPUs, so a reboot or a pod with a new name counts as other cores too.

**Test:** `tests/cluster/protocol/test_returning_hosts.py`, and `tests/frozen/test_other_cores.py`.

**Cost:** A new key, `cores`. After such a restart, the last steps before it stay listed as not cleared.
