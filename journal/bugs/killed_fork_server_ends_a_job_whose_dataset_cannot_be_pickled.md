# A killed fork server gave code 2 if the dataset couldn't be pickled

**Found by:** a model that tested the connectors
(`connectors/killed_fork_server_ends_a_job_whose_dataset_cannot_be_pickled`).

**How it showed:** A script without threads trained on a dataset that holds a memory map. After `sb-forks` was killed,
the job ended with the code that schedulers don't retry.

**Cause:** The first fork server is a fork. The agent has threads by the time that it needs another, so that is a new
interpreter, and only then was the job pickled.

**Fix:** The host ends with code 75, and the same command resumes. A spare fork server would go on by itself, but any
process can be the one that is killed.

**Test:** `tests/cluster/test_killed_fork_server.py`.

**Cost:** none. Such a host still needs a restart after this kill.
