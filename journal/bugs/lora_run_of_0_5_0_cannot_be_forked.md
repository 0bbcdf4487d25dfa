# A LoRA run of 0.5.0 couldn't be forked

**Found by:** a model that tested the operator's tools (`lora_run_of_0_5_0_cannot_be_forked`).

**How it showed:** A fork with the run's own config was refused for an adapter that the checkpoint lacked. No release had this.

**Cause:** The same patterns now mean more layers.

**Fix:** With its parent's patterns, such a fork keeps its parent's layers and the graph's first rules, as one with Muon does.

**Test:** `test_a_fork_adapts_the_layers_that_its_patterns_meant_for_its_parent` in `tests/job/test_lineage.py`.
