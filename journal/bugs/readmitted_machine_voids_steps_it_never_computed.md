# A readmitted machine voided steps that it never computed

**Found by:** the model tester of the clients' record, with `record/readmitted_machine_voids_steps_it_never_computed`.

**How it showed:** While a machine was barred, another host came back on other CPUs. The first was readmitted and caught again, and 585 sound steps were voided, against 6 without the move.

**Cause:** A gap loses its machine's name when that machine is thinned, so every absent machine answered for every nameless gap. One with a gap of its own also answered from its old mark, however late the gap was.

**Fix:** A machine answers from its own first gap, or else its present stay. A generation that thins a machine hands on its mark, as one with no spot checks does.

**Test:** `tests/cluster/protocol/test_returning_hosts.py`: `test_a_readmitted_machine_answers_only_for_steps_that_it_computed`.
