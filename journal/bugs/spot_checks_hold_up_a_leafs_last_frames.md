# A leaf's spot checks held up its last frames

**Found by:** a model, in the records of 64 real hosts. See [late-frames.md](../late-frames.md).

**How it showed:** A step's totals were whole up to 9 s after its last leaf had ended. They waited for a few small frames between two hosts, which both moved other frames at once. No bit was wrong.

**Cause:** All pieces of a leaf go to one judge when that leaf ends. Each peer had one queue, so the leaf's last frames for that host waited until over 100 MB of pieces had been sent and judged.

**Fix:** Requests have a rank. Pieces go after the frames of every open step, and don't count against those frames' limit for that peer.

**Test:** `test_a_piece_waits_for_the_frames_of_every_step_that_may_be_open_at_its_turn` in `tests/fleet/checks/test_judging.py`, and the three tests of ranks in `tests/transport/test_peers.py`.

**Cost:** A piece is judged a little later. A peer may have 16 MiB in flight for each rank, within the common limit of 64.
