# Leads about stores and audits that were no bugs

- `stored_job` refuses a mixture with weights that the run never had. `tests/audit/test_moved_inputs.py` shows it.
- A plain delete in a bucket reports a key that failed, and is retried. `tests/cloud/test_odd_answers.py` shows it.
- `inspect --scratch` gets past a fork's damaged origin. `tests/store/test_after_repairs.py` shows it.
- A replay of only a fork's steps, with its parent's config, gives code 4 and names the keys that differ. That is true: the fork records no such job. To
  refuse instead, the replay would have to open a store that its user didn't ask for, and the verdict would depend on whether that is there.
- A slow listing does miss entries. On ext4, a folder of 882 entries grew by 20 between two reads of one listing, which then lacked 9 in a row before a later one. Such a
  copy can't be told from a log that has lost entries, so it gives code 3. The advised `--skip-damaged` goes on to the same bits, as `test_both_repairs_of_a_missing_entry` shows.
- Six backups of a live run failed `verify`, rightly: each lacked a checkpoint that its log kept. All six resumed to the run's own bits, and then passed.
- A fork's lost `specs/` and `sources/` come back from the same fork, made again. The message and the guide had named only a new run, and now say so.
