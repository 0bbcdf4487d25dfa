# The reference ignored a stop during a feed's call

**Found by:** the core's reviewer, a model, with `reference_ignores_a_stop_in_a_feeds_call.py`. Release 0.5.0 has it too.

**How it showed:** It was still there 30 s after SIGTERM, so a kill would have cost its unsaved steps.

**Cause:** It looked at the signal only after the call.

**Fix:** Any stop signal but Ctrl-C interrupts the call. A first try at this was undone, since it [gave wrong rewards](interrupted_call_shifts_later_rewards.md) if the process trained again. Such a process is now refused.

**Test:** `test_a_stop_ends_the_references_call_too_and_saves_the_steps_before` in `tests/api/test_feeds_process.py`.
