# prepare sent a folder's listing with every block of text

**Found by:** a model tester.

**How it showed:** With 100,000 files in a bucket's folder, it was five to seven times slower.

**Cause:** Each block of lines held its file, which holds the listing.

**Fix:** A block holds only the name.

**Test:** `test_lines_go_to_a_worker_without_their_folders_listing` in `tests/data/test_unreadable.py`.

**Cost:** None. In one run, 40 MB took 5.7 s, where the text and the listing apart took 7.3 s.
