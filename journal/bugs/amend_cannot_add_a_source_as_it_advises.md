# `amend` couldn't add a source to a run without a mixture

**Found by** the model tester of connectors: `connectors/amend_cannot_add_a_source_as_it_advises`.

**How it showed.** Its own refusal advised a mixture, and every way to write one was refused.

**Cause.** The new keys were laid over the recorded `kind` and `files`.

**Fix.** With a key of `data.sources`, only the keys that hold for all sources stay. The run's data must be among the sources, so that none is dropped by mistake.

**Test.** `tests/audit/test_held_out_apart.py`: `test_an_amendment_makes_a_runs_data_one_source_of_a_mixture`.

**Cost.** None.
