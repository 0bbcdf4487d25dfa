# A sound host was barred for its code of integer sums

**Found by:** a tester of the record under faults, a model (`record/sound_host_of_another_isa_is_barred_for_its_integer_code`).

**How it showed:** With integer sums, a host with AVX2 among hosts with AVX-512 was named as wrong, and sound steps were voided. No release had this bug.

**Cause:** [The check of the coding](adding_of_integer_sums_is_not_checked.md) hashed the code's bytes. A group's count of low bits comes from a float
sum whose order depends on the vector's width, so large sums can have two codes, both right.

**Fix:** The check hashes what the code decodes to. That is what reaches a result, and it leaves the coder free.

**Test:** `tests/training/spot_checks/test_coded_sums.py`. It shows the bug only on a machine with several instruction sets.

**Cost:** Such a piece is also decoded, within the checks' budget.
