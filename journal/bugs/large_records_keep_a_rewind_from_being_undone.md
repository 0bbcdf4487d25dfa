# A rewind could not be undone if its steps' records were large

**Found by:** a model tester, with over 6.7 kB of metrics a step.

**How it showed:** `recover --step` and `restore` ended with code 2 for a rewind of 2,550 steps, since one log entry would have had over 64 MiB.

**Cause:** One entry took back the records, and it was limited by their count, to 10,000. Earlier records were lost.

**Fix:** The entry that goes on from the checkpoint has the latest 48 MiB of records. Further entries, which give up no step, have the others.

**Test:** `tests/history/test_restored_history.py`: `test_records_that_fit_in_no_one_entry_all_come_back`, with a limit of 700 bytes.

**Cost:** A command that is killed between those entries leaves the earlier steps without records. `log --follow` shows them after the later ones.
