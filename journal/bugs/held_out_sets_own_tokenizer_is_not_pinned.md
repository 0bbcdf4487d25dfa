# A named held-out set's own tokenizer wasn't pinned

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** After the tokenizer's branch had moved, a restart scored other tokens under the set's name.

**Cause.** Only the tokenizer of `[data]` was pinned.

**Fix.** A set of text with another tokenizer is pinned in its own table. One that a restart added has no commit in the run's first sources, so a later start takes that of the hosts' last record.

**Test.** `tests/data/test_pinned_held_out.py`.

**Cost.** Such a set's table has the keys that pin `[data]`.
