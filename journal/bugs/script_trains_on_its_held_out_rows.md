# A script could train on the rows that it held out

**Found by** a tester of the connectors, a model: `connectors/script_trains_on_its_held_out_rows`.

**How it showed.** `Job(model, data, held_out=hold_out(data, 10)[1])` was accepted for arrays and classes, and for tokens at a restart.

**Cause.** Only ranges of token files were compared, and only for a new run.

**Fix.** Rows that `hold_out` took are compared with the training data's rows of the same dataset, also when they are new at a restart. A run that began with them goes on.

**Test.** `tests/audit/test_held_out_apart.py`: `test_the_whole_of_a_split_dataset_is_not_trained_on`.

**Cost.** None.
