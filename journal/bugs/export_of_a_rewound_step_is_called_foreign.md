# An export of a rewound step was called foreign

**Found by:** a model tester of the stores, as a lead with no script.

**How it showed:** After a `rewind`, `verify --export` gave code 3, "not an export", for one that the run had made.

**Cause:** It knew only the digests that the log has now.

**Fix:** If the run once saved that state, and no wrong result has voided it, the command says that it was rewound, and refuses to vouch.
At first that also excused a state that the same spec had since given other bits
(`wrong_export_is_not_called_wrong_after_the_advised_rewind`). That is damage again.

**Test:** `tests/audit/test_rewound_claims.py`: `test_an_export_is_accused_only_if_its_step_was_wrong`.

**Cost:** None.
