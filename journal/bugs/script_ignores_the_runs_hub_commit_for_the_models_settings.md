# A script couldn't resume once its model's config had changed on the hub

**Found by:** a model that tested the connectors
(`connectors/script_ignores_the_runs_hub_commit_for_the_models_settings`).

**How it showed:** Every restarted host was refused, and `replay --script` accused the run.

**Cause:** `pretrained` builds the model from the branch before any run is known. Only the weights were then taken from
the run's commit.

**Fix:** If the job has the model just as it was published, it is made again from the run's commit. A script's changes
can't be applied again, so it is then refused, with the revision to pass.

**Test:** `tests/models/test_moved_branch.py`.

**Cost:** Once the branch has moved, a resume traces the model twice more.
