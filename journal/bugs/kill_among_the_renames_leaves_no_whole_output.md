# A kill among an output's renames left no whole output

**Found by:** a model tester, in a bucket. A disk had the same moment.

**How it showed:** `prepare` or `export` with `--overwrite` was killed while its files took their names. The earlier output had lost its main file, and the new one didn't have it yet. Nothing was mixed, and the same line mended it.

**Cause:** The old files were moved aside one by one, and then the new ones were moved in.

**Fix:** On a disk, each name first becomes a symbolic link to its old file, through one shared link. One rename points that at the new files, and the names then become plain files again. The next writer of that output tidies up after a kill. `swaps.py` has it.
Exchanging two folders would be simpler, but an output shares its folder with the user's other files.

**Test:** `tests/test_swaps.py` copies the folder before every call that changes it, and lets each call fail.

**Cost:** About eight more syncs of folders for an overwrite, which was not timed. After a kill, a name that the surviving output lacks may be a dangling link. Whoever opens it by name finds no file, but a listing shows it.

**Still open:** A bucket, and a file system without links, keep the old order. No fix is possible there while readers use plain names. Each request changes one name, so if two files differ, the state between their requests is neither output.
