# Beside a config, a replay treated named files otherwise

**Found by:** a model tester of the audits (`replay_with_config_skips_the_checks_of_named_files`).

**How it showed:** With `--config`, a tokenizer that didn't exist and foreign held-out files passed, and moved shards that a pattern gave in
another order ended with code 4. Release 0.3.0 has it too.

**Cause:** If the steps had one dataset, the keys went straight into the config.

**Fix:** Files that don't fit as they are named are matched by content, as without a config. An unused tokenizer is refused. A config can't
be read without its held-out files, so those that are named are compared with every set that the run has recorded, and refused if they are none.
The config's own only get a notice, since it may have been edited for the next start. So do those that an earlier release may have used with no record.

**Test:** `tests/audit/test_brought.py`: the tests of what is named beside a config, and the last three.

**Cost:** A restart by 0.3.0's `reference` recorded neither its release nor its held-out files, so other ones that it brought are refused, with the advice to leave them out.
