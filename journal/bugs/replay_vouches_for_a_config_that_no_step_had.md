# `replay --config` vouched for a config that no step had

**Found by:** a model that tested the operator's tools (`operator/replay_vouches_for_a_config_that_no_step_had`).

**How it showed:** The config of an amendment that had never begun passed.

**Cause:** A job was accepted if any amendment had its spec.

**Fix:** It must be the spec of some of the replayed steps, and the replay prints how the others differ.

**Test:** `tests/audit/test_moved_inputs.py`.

**Cost:** A replay of only amended steps needs the amended config or script, or only the data.
