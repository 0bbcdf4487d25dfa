# The scripts on verdicts, checked by a model that had not written the fixes

With their scenes restored, none of the 24 scripts shows its bug. But the row hashes that took the scenes away brought a new bug.

| Scripts | Release 0.5.0 | e2479c9f | 4b522994 (final; the four runs shared nine cores) |
|---|---|---|---|
| Unchanged | not run | 8 pass, 16 no scene, 0 fail | 7 pass, 17 no scene, 0 fail |
| Restored copy | all 24 show their bug | 24 pass | 24, 24 and 24 pass |

One of those passes proves little: in the third run, the slow `eval` of 4.19 ended with 75, which the script accepts. Its message was not kept.
The copy has 100,000,000 rows and doesn't sleep on hashed ones. In 4.13 it misreads every row that has no hash. No verdict was changed.

Why the unchanged scripts have no scene:
- **4.5, 4.6, 4.8, 4.11 to 4.14, 4.16, 4.18, 4.22: the user does not get a right result.** The bad machine is not caught before it trains.
  It begins the run, so its hashes count as true. Whoever reads that row rightly is refused with 2, and is told about thread counts.
  In the scene of 4.6, a sound machine's `train` and `replay` give 2, and `verify` and `export` give 0 on wrong weights (2 of 2 tries).
  Release 0.5.0 gives 4, 4, 2 and 2, and so does this commit if the misread row has no hash. **This bug is new, and open at this commit.**
- 4.1, 4.3, 4.4, 4.7: the row on which the script pauses training is hashed, so the start pauses instead. That is the script's fault.
- 4.10, 4.20: by the code, 0.3 s for each of 4,096 hashed rows makes a start take 20 minutes. Users with slow rows pay that too.
- 4.19, in the final run only: probably load. If its read is held for over 30 s, `eval` retries and rightly reports the old step; a longer hold repeated that.
  It needed no change. Of five more tries, four passed, and the tester's own limit of 60 s cut one off under load.

The unchanged 4.17 passes without its scene: there the bad machine comes second, and is rightly refused before it trains.
So the unchanged scripts do not all pass. The restored copy is a fair replacement, provided that the new bug is fixed or listed as open.

## After the row hashes were undone

[With 16 sampled rows again](bugs/stated_fingerprint_hides_changed_rows.md), the unchanged scripts passed 24, 24 and 24 at f1a5aefc, five at a time on seven cores. The fixer ran these. The 31 on data and feeds passed too.
A run before those, on two cores, passed 23: 4.11 needs four.

At 7ad9ea3b, on a crowded machine, they passed 24, 23 and 24. In the second run 4.19 had no scene, as once before: its slow `eval` reported the old step. Load is the likely cause, which was not checked again.
At 6233b024, after the last fix to verdicts, they passed 24, 24 and 24.
