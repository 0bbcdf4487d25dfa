# A run's first config held out a file that an amendment trained on

**Found by** the model tester of connectors: `connectors/first_config_holds_out_a_file_that_is_trained_on`.

**How it showed.** After a restart with other held-out files, and an amendment that trained on the first ones, the first config logged a held-out loss on them.

**Cause.** Only held-out data that was new to the run was checked, and no named set of text.

**Fix.** The files that a start would score are compared with those of every amendment.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_first_config_does_not_hold_out_what_an_amendment_trains_on`.

**Cost.** None.
