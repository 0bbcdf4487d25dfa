# An empty archive or a cut Arrow stream passed for whole

**Found by** the tester of public reports and data, a model: `reports/empty_gzip_shard_taken_as_whole`.

**How it showed.** `prepare` left out their documents, and exited with 0.

**Cause.** Python reads no bytes as an empty gzip file, and pyarrow takes the end of a file for the end of its stream.

**Fix.** Both are refused, and so is a stream with more after its end mark. Comparing the last bytes with the mark was rejected, since the older mark is four zeros, as padding is. A stored run's own record is still read as it was.

**Test.** `tests/data/test_right_tokens.py`: `test_a_cut_shard_stops_prepare_but_no_stored_run`.

**Cost.** None.
