# A pattern left out a table that was a folder

**Found by:** a model tester.

**How it showed:** `prepare "corpus/*.parquet"` read 10 rows of 100, with code 0.

**Cause:** Patterns matched only regular files.

**Fix:** A matched folder with a table's name, or with Parquet files in it, is refused unless its files are matched too. A run that began without it keeps its files.

**Test:** `tests/data/test_table_folders.py`.

**Cost:** None was measured.
