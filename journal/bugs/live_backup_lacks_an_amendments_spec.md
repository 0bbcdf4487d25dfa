# A live backup lacked an amendment's spec

**Found by:** a model, in the check of promises under faults, with `history/live_backup_lacks_an_amendments_spec`.

**How it showed:** A tool copied `specs/`, the run was amended, and the tool then copied `log/`. The backup had whole checkpoints, but ended
with code 3 for the missing spec. So did one that took `sources/` before an amendment of the data, or before a restart with other held-out
files.

**Cause:** An entry named a file in another folder, and nothing could make that again.

**Fix:** The entry encloses a compressed copy of each file that it adds. Readers use it if the file is missing, and the next start writes
the file. The copies lie beside the entry and not in it, so no state repeats them. A second file under `log/` would not do, as a tool may
take its folders in any order too.

**Open** for an amendment that 0.3.0 made. If it changed the data, such a backup has no record of the new files, so nothing can make its
`sources` again. The message gives the repair: a new run of 0.3.0 with the same amendments. Of any other amendment, the entry has only
prose for people. To parse that back into a spec was not tried, since that repair loses nothing.

**Test:** `tests/store/test_backup_order.py`, with an expected failure for 0.3.0, and `tests/frozen/test_enclosed_files.py`.

**Cost:** A new key, `files`. The frozen run's amendment has an entry of 4 KB, for a spec of 5.5 KB. A file of over 16 MiB when compressed
has no copy.
