# A rewind dragged an open amendment back

**Found by:** a model that tested the operator's tools (`operator/rewind_moves_an_amendment_of_a_killed_job`).

**How it showed:** A killed job was amended at step 40 and rewound to 10, and steps 11 to 40 came out with the new rate.
A spot check's void did the same to a live job.

**Cause:** The fold gave an open amendment its step after it had applied the rewind.

**Fix:** Every `rewound` entry now has `settles`, with which the fold fixes open amendments first. Entries without it
keep their meaning. Asking the lease whether the job is alive would not have covered a live job, nor the seconds after a
kill. The simulator's and the storms' checkers had the old rule too, and now have the documented one.

**Test:** `tests/audit/test_amend_checks.py`, `tests/audit/test_amend_sequences.py`, and the frozen run
`amended_runs/slid`.

**Cost:** A new key in format 3.
