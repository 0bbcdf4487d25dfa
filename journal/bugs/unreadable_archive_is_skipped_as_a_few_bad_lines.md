# A whole archive was skipped as two bad lines

**Found by:** a model, testing the `connectors` part, with `connectors/unreadable_archive_is_skipped_as_a_few_bad_lines`.

**How it showed:** 5,000 documents in a `.bz2` file were left out.

**Cause:** Any file was split into lines once a field was named.

**Fix:** Inputs are known by their signatures. A file with no JSON object, or with a hole of NULs, stops the command.

**Test:** `tests/data/test_whole_inputs.py`: `test_a_file_that_cannot_be_read_is_not_a_few_bad_lines`.

**Cost:** `--skip-bad` no longer skips a file whose only line is invalid.
