# A failed `export --overwrite` left neither model

**Found by** the tester of a researcher's work, a model: `researcher/failed_overwrite_destroys_the_earlier_model`.

**How it showed.** With a write that failed in its last bytes, the folder lost its config and shards, and got no new weights.

**Cause.** The old files were removed before the new weights were flushed, and the new config was written after that.

**Fix.** `userfiles.whole_output` finishes every file first. It then moves the old ones aside, the config first, and the new ones in, the config last. A failed rename is undone. Swapping the whole folder was rejected, since users keep other files there. A kill between two renames leaves a folder with no config, and the old files under hidden names. The next output also removes a killed one's `.partial` file, and `pytorch_model.bin` now counts as part of the earlier model.

**Test.** `tests/exporting/test_overwriting.py`: `test_a_failure_at_any_point_leaves_the_earlier_model`.

**Cost.** None.
