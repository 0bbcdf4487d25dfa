# A receipt disputed a run after its step was rewound

**Found by:** a model tester of the audits (`receipt_of_a_lost_step_disputes_the_run_after_its_rewind`). No release had it.

**How it showed:** A replay differed at a step whose entry was lost. After the advised rewind and a sound redo, `report` still gave code 4.

**Cause:** A difference at a step with no record was taken for one in a parent, which no rewind can mend.

**Fix:** It ends with a rewind of that step, unless the step comes again with its checkpoint's digest.

**Test:** `tests/audit/test_rewound_claims.py`: `test_a_receipt_of_a_step_with_no_record_disputes_until_that_is_rewound`.

**Cost:** None.
