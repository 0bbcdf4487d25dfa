# One slow link set the pace of the whole fleet

**Found by:** a model tester, on real processes.

**How it showed:** One of four hosts had 3 Mbit/s. Steps went from 1.7 s to between 13 and 28 s, and the host stayed.

**Cause:** Owners were timed only from a step's decision, which comes after all frames have arrived.

**Fix:** A wait for frames is charged to the sender if most owners lack them, and otherwise to those owners. See [holding-up.md](../holding-up.md).

**Test:** `tests/fleet/table/test_waits.py`: `test_an_owner_with_a_slow_link_is_left_out_unless_all_have_one`, and `test_delays_add_up_over_steps`.

**Cost:** Each look of the leader goes through the leaves that are still missing once more. A link may still take twice as long as the passes.
