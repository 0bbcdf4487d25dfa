# `verify` named only the first damage in a chain

**Found by:** a model, testing the `store` part, with `verify_names_only_the_first_damage_in_a_chain`.

**How it showed:** Two increments were damaged, and it reported one.

**Cause:** Going forward stops at the first.

**Fix:** After a failure it reads each file of the chain by itself.

**Test:** `tests/store/test_lasting_chains.py`: `test_verify_names_each_damaged_increment`.

**Cost:** None.
