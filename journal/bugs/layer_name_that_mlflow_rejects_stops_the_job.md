# A layer's name stopped a job that logged to MLflow

**Found by** the tester of clients and connectors, a model: `connectors/layer_name_that_mlflow_rejects_stops_the_job`.

**How it showed.** With a layer under the key `en->fr`, the documented callback raised at step 100, when the layers' norms first come.

**Cause.** Metrics' names are checked for trackers, but layers' names went in as they were.

**Fix.** `StepRecord.scalars` writes the signs that MLflow refuses as their codes. The log keeps the true names.

**Test.** `tests/results/test_scalar_names.py`.

**Cost.** None.
