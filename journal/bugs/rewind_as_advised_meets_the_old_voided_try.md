# After the advised rewind, a sound run met its old voided try

**Found by:** a model, testing the search for older wrong steps, with `voids/rewind_as_advised_meets_the_old_voided_try`. It also wrote
`voids/advice_after_code_4_waits_for_a_third_host` and `voids/two_machines_as_advised_end_one_after_the_other`.

**How it showed:** A user rewound as code 4 advised. When a generation began at the void's step again, the sound run ended with code 4, each time.
The other advice, "two machines", left them waiting for a third host, or each ended alone.

**Cause:** The look for a voided try skipped every entry after the fault, the user's rewind too.

**Fix:** A later rewind to an earlier step gives up those tries. The advice asks for three hosts, and names `--min-hosts`.

**Test:** `tests/cluster/protocol/test_search.py`: `test_a_later_rewind_past_the_void_gives_up_the_voided_try`. A first test of the whole scene in the simulator
passed without the fix, so this one asks the function itself.

**Cost:** None.
