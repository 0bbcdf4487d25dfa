# Another result after a rewind was no evidence

**Found by:** a model tester of verdicts, with the script `step_with_another_result_after_a_rewind_is_no_evidence`.

**How it showed:** A bad machine retrained rewound steps to other bits, and all passed.

**Cause:** Rewound digests were forgotten.

**Fix:** A rewind's entry notes them, and later tries with the same specs are compared. A difference puts the machines behind both in doubt.

**Test:** `test_a_rewound_step_must_come_out_the_same` in `tests/audit/test_lasting_verdicts.py`.

**Cost:** After a rewind that mends a wrong step which only a replay had found, a lone sound machine needs `readmit`.
