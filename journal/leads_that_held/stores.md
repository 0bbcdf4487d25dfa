# Leads about stores and audits that were no bugs

- `stored_job` refuses a mixture with weights that the run never had. `tests/audit/test_moved_inputs.py` shows it.
- A plain delete in a bucket reports a key that failed, and is retried. `tests/cloud/test_odd_answers.py` shows it.
- `inspect --scratch` gets past a fork's damaged origin. `tests/store/test_after_repairs.py` shows it.
