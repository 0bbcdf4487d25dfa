# A run's first config brought back a held-out set whose copy it trained on

**Found by** a model tester of the audits: `first_config_holds_out_a_named_set_whose_copy_trains`.

**How it showed.** A restart replaced a named set, an amendment trained on its copy, and a host with the first config measured it again.

**Cause.** Any set that the run had ever recorded passed unchecked.

**Fix.** Only the named sets that the hosts last had do.

**Test.** `tests/audit/test_moved_inputs.py`: `test_a_named_set_that_comes_back_is_checked_against_what_has_trained_since`.

**Cost.** None.
