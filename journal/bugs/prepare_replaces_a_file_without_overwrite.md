# One `prepare` replaced another's output

**Found by:** a model, testing the `connectors` part, with `connectors/prepare_replaces_a_file_without_overwrite`.

**How it showed:** Two commands with one `--out` both succeeded, and only the slower one's tokens were left.

**Cause:** The name was checked only at the start, and the last step was a rename.

**Fix:** Without `--overwrite`, each file takes its name by a hard link, which fails if the name is taken. Where there are no links, the check is made under the folder's lock.

**Test:** `tests/data/test_whole_inputs.py`: `test_an_output_that_was_written_meanwhile_stays`.

**Cost:** The slower command's work is thrown away. A file system with neither links nor locks still has a race of one system call.
