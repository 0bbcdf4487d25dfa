# A host's neighbour cleared its last steps

**Found by:** the tester of the record under faults, a model
(`history/wrong_steps_of_a_host_that_left_are_cleared_by_its_neighbour`).

**How it showed:** Of two hosts on one machine, one erred and left. `status` listed its wrong steps as cleared.

**Cause:** Steps were held back only when a machine's name left the job. The neighbour kept the name there, and its
sweeps ran on other cores.

**Fix:** A generation lists the machines that had several hosts and now have fewer, and their unswept steps become a gap
that nothing closes. The fold could work that out, but stored states would then no longer add up. A machine whose hosts
are all replaced at once, by as many, still counts as the same cores.

**Test:** `tests/cluster/protocol/test_voiding.py` and `tests/frozen/test_thinned.py`.

**Cost:** `generation` entries have a new key, `thinned`. Such steps stay listed as not cleared even if the host comes
back.
