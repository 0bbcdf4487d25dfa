# A fresh feeder read other bytes of the script's file

**Found by:** a model, testing the `connectors` part, with `connectors/restarted_feeder_reads_other_prompts`.

**How it showed:** After a recovery, all rewards were 0. It worked on 0.5.0.

**Cause:** I had feeders share the offset of every file that was open for writing, so the first one moved it for the
next.

**Fix:** They share only the offset of a file that is open at its end, where there is nothing to read.

**Test:** `tests/api/test_feeds_process.py`: `test_a_reward_can_use`.

**Cost:** None.
