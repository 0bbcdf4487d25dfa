# A host with no config inherited a withdrawn setting

**Found by:** the model tester of the clients' record, as a lead with no script.

**How it showed:** After a rewind to before an amendment of `eval.norms_every`, a restart with no config had the amended value from step 1, even once it was withdrawn.

**Cause:** A generation recorded its settings with the amendments laid over them, and such a host starts from that record.

**Fix:** It records its hosts' own. The amendments that are in force are laid over them at each start, as they are over a config.

**Test:** `tests/audit/test_withdrawn_settings.py`.
