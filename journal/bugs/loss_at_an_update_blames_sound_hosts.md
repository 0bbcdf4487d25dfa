# A loss at an update got sound hosts accused of bad memory

**How it showed:** Rank 0 was lost after it had told only some hosts that the update was due. The others were left out, or the job ended with code 4.

**Cause:** Those hosts' working copies got the new rows of the hosts that had been told, but kept their label. Two such copies were equal, so both were read early, and the owners then found them wrong.

**Fix:** The mesh calls `WorkingCopy.touch` before a frame's first byte enters a copy. That covers every all-gather, also those at a load and around a held-out pass. Dropping the label in `expect` would be simpler, but most losses find hosts waiting there with a whole copy.

By reading, no other cache has this fault. A rank marks its own state before it changes it, and a kept state with another digest is only loaded again. Kept leaves carry a hash of the weights.

**Test:** `test_copies_that_another_hosts_update_has_reached_are_not_taken_for_whole`.
