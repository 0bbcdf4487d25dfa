# Beside a config, a replay treated named files otherwise

**Found by:** a model tester of the audits (`replay_with_config_skips_the_checks_of_named_files`).

**How it showed:** With `--config`, a tokenizer that didn't exist and foreign held-out files passed, and moved shards that a pattern gave in
another order ended with code 4. Release 0.3.0 has it too.

**Cause:** If the steps had one dataset, the keys went straight into the config.

**Fix:** Files that don't fit as they are named are matched by content, as without a config. An unused tokenizer is refused. A config can't
be read without its held-out files, so those are taken, and the replay says that it doesn't compare them.

**Test:** `tests/audit/test_brought.py`: the two tests of what is named beside a config.

**Cost:** None.

**Open:** Foreign held-out files should be refused, and `test_foreign_held_out_files_beside_a_config_are_refused` is expected to fail. No fix was tried.
