# A file that was replaced was read by the old one's header

**Found by:** a model tester.

**How it showed:** A run trained on halves of tokens, and could never be resumed. `eval` of a folder that was exported again printed NaN.

**Cause:** The header was read at the opening, and the bytes later by path, with only a check that the file was no shorter.

**Fix:** The size and time, or the ETag, are noted at the opening. The first hashing, and any reading before it, refuse another file.

**Test:** `tests/data/test_replaced_files.py`, and `test_tokens_that_were_uploaded_again_are_not_read_by_the_old_header` in `tests/data/test_unreadable.py`.

**Cost:** One more request for each file that is hashed in a bucket. A file that is only touched in between is refused too.
