# A second withdrawal let the withdrawn recipe commit a step

**Found by:** a model, testing the `history` part, with
`history/second_withdrawal_commits_a_step_with_the_withdrawn_recipe`.

**How it showed:** With no fault, a step was saved with the withdrawn rate. `verify` passed, and `replay` gave 4.

**Cause:** Only the first withdrawal's entry held the live generation back, and the second dropped that entry.

**Fix:** Such an entry names the generation that it `halts`. The log's rules make any entry that drops it halt that
generation too.

**Test:** `tests/audit/test_amend_races.py`: `test_a_generation_that_follows_a_withdrawn_amendment_commits_nothing`.

**Cost:** One new key in the log.
