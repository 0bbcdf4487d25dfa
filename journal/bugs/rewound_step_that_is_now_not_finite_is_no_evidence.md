# A rewound step that was no longer finite was no evidence

**Found by:** a model tester of the fixes to verdicts, with the script `rewound_step_that_is_now_not_finite_is_no_evidence`.

**How it showed:** The job blamed the data, and the bad machine went on alone.

**Cause:** Only finite results were compared with rewound ones.

**Fix:** It is judged as any other difference.

**Test:** `test_a_rewound_step_that_is_no_longer_finite_has_had_two_results` in `tests/audit/test_lasting_verdicts.py`.
