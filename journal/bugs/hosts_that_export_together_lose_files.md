# Hosts that exported together lost files

**Found by:** a model tester of the operator's tools (`hosts_that_export_together_lose_files`). No release had it.

**How it showed:** Five hosts ran `export --overwrite` into one folder, with renames as slow as on NFS. In 18 of 240 rounds it was left with
the earlier weights, or none, though some exports had succeeded.

**Cause:** Each moved aside what it found, which could be another's new file, and a loser's undo took the winner's files away.

**Fix:** Writers take turns for their renames, by a lock on a hidden file that goes afterwards. A file system with no locks has no such
turns.
A model that reviewed this saw another export's tokenizer stay, and a file that was moved aside called irregular. So the earlier files are listed
in the writer's turn, and one `stat` tells a file's kind (`tests/exporting/test_together.py`).

**Test:** `tests/test_userfiles.py`: `test_outputs_to_one_folder_take_turns_to_rename`.

**Cost:** A writer that is paused among its renames holds up the others.
