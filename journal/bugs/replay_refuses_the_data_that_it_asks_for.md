# `replay` refused the data that it had asked for

**Found by** a tester of the fixes to audits, a model: `operator/replay_refuses_the_data_that_it_asks_for`.

**How it showed.** On the way round a damaged checkpoint it needed moved, earlier data. Given that, it said to leave it out.

**Cause.** Two new rules met: what is brought must be of the replayed steps, and a replay may begin earlier than it planned.

**Fix.** Before such a refusal stands, the checkpoints are read to see which earlier stages will be computed.

**Test.** `tests/audit/test_recomputing.py`: `test_the_data_of_the_way_round_can_be_brought`.

**Cost.** None.
