# An amendment to a cleaned copy of large data kept training the old

**Found by:** a model that tested the operator's tools (`operator/amend_takes_cleaned_data_for_the_old`), and a model
that tested the connectors (`connectors/amend_to_cleaned_data_keeps_training_the_old`).

**How it showed:** The run recorded the new file or mask, its hosts went on with the old one, and a replay of those
steps said that the data differs.

**Cause:** The memo of chunk hashes finds files by their sizes and ends, and so gave the copy the old file's fingerprint
unread.

**Fix:** New data is always read whole. The memo only confirms a fingerprint that the run has, and it keeps a list for
each key, whose entries it tells apart by one chunk at which they differ. Keying it by the expected fingerprint alone
would not do: a host that was given the old file would have had it confirmed as the new. A run that recorded the wrong
file replays from the earlier one.

**Test:** `tests/audit/test_look_alikes.py`, and the frozen run `amended_runs/cleaned`.

**Cost:** `amend` reads the sources that it changes whole. The hashes of data in a bucket are stored twice, once under
the objects' ETags, which lets hosts divide the work.
