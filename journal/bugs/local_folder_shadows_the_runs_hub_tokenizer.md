# A folder named like a hub model replaced the run's tokenizer

**Found by** the tester of clients and connectors, a model: `connectors/local_folder_shadows_the_runs_hub_tokenizer`.

**How it showed.** `export`, run beside a download of a later commit, shipped that tokenizer.

**Cause.** A recorded name was tried as a path first, and its commit ignored.

**Fix.** A name with a commit is the hub's, both when a record is resolved and when files are fetched. That alone didn't mend the script: transformers, asked by name, took the folder too. It is now asked from another directory.

**Test.** `tests/data/test_hub_cache.py`: `test_no_folder_stands_in_for_a_recorded_name`.

**Cost.** None.
