# A paused download blocked every host with that home folder

**Found by:** a model tester.

**How it showed:** The second host waited without a word, for as long as the pause lasted.

**Cause:** A lock was held through the download, and waited for without limit.

**Fix:** The holder touches a note with each piece. After 20 s without that, a waiter makes its own copy.

**Test:** `test_a_download_that_is_paused_is_not_waited_for` in `tests/data/test_unreadable.py`.

**Cost:** On a link that needs over 20 s for each piece, several processes may fetch one file.
