# A run of 0.2.0 silently took default settings

**Found by:** a model that tested the operator's tools (`operator/old_run_without_a_config_loses_its_settings`, K29).

**How it showed:** Resumed with no config, it measured its held-out loss at other steps and on more rows.

**Cause:** That release recorded no settings, which was read as all at their defaults.

**Fix:** **Open.** They can't be recovered from the log, so the host says that, and how to give them. A refusal would strand a run
whose config is lost, and no bit depends on them. Its retention was recorded, and holds.

Two runs of 0.2.0 were trained to step 4, with `eval.every` of 7 and 14, and `eval.batches` of 1 and 2. Their specs, sources and checkpoints were the
same bytes, and their logs differed only in times, hosts' names and addresses, and hashes. So no reader can tell them apart. A later log shows
some steps that were scored, but not the rows, and a guess from it would report other held-out losses as the run's own. A second model checked this claim, and
agreed that the settings are on no record.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** None.
