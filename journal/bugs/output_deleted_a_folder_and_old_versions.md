# An output in a bucket deleted a folder, and earlier versions

**Found by:** two model testers.

**How it showed:** `prepare --out s3://lab/project/ --overwrite` deleted the whole project. With `--pack`, any overwrite destroyed every earlier version of the tokens.

**Cause:** Outputs used the store's own delete, which takes a prefix and purges versions.

**Fix:** An output deletes one key by a plain request. A folder is refused for each of its files, in the API too.

**Test:** `tests/data/test_outputs.py`: `test_a_folder_is_refused_as_an_output` and `test_an_overwrite_leaves_earlier_versions`.

**Cost:** One listing for each file. A bucket with versions keeps the old outputs, and a few tiny markers.
