# Two read-only seconds ended every host

**Found by:** a model, testing the `store` part, with `store/passing_read_only_store_ends_every_host`.

**How it showed:** A remount ended three hosts with code 2.

**Cause:** `EROFS`, `EACCES` and `EPERM` were always final.

**Fix:** They follow a bucket's rule: final only before such a request has worked. One file that stays forbidden while
others read is still refused.

**Test:** `tests/store/test_passing_faults.py`: `test_a_directory_that_has_worked_is_waited_for`. A simulated test had
required that two such seconds end the leader. It now requires that they end nobody, and that a lasting denial ends the
leader alone.

**Cost:** A directory that can't be used is refused after 3 s.
