# A storm waited for hosts that had rightly gone on

**Found by:** storm 10108, in a run by the developer of the store. It is a bug of the test, and no bit was wrong.

**How it showed:** A cut split four machines into two pairs. The pair with the bad machine couldn't decide a dispute, and ended with code 4. The other pair began a generation, decided it, and trained on.
The storm had seen the ending, waited for all hosts to end, and gave up.

**Cause:** An ending holds only for the hosts of its own generation, so that a new attempt isn't barred. The storm assumed that it ends all hosts.

**Fix:** `Miscomputing._has_ended_in` waits until the hosts have ended or the log has a later generation. Only in the first case does the storm rewind, as a user would.
