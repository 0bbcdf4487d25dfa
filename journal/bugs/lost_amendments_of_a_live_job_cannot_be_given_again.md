# Two amendments that a live job got in a row couldn't be given again

**Found by:** the model tester of the operator's tools (`operator/lost_amendments_of_a_live_job_cannot_be_given_again`).

**How it showed:** After both were given again to an older log, at their steps, `train` still gave code 3.

**Cause:** The second one's stored spec held a place in the data, worked out from the first one's step while that was still open. No reader
uses it, but it changed the hash.

**Fix:** An amendment's spec is stored with no place. The form that 0.3.0 stored is written beside it, since a new run is how a run of that
release gets a lost file back.

That alone kept 0.3.0's later amendments from being given again (`second_amendment_of_0_3_0_cannot_be_given_again`). A manifest is now compared with every
stored form. To choose one in `amend` failed where no checkpoint lay between two (`two_lost_amendments_of_0_3_0_cannot_be_given_again`).

**Test:** `tests/store/test_lost_amendments.py`: `test_two_that_a_live_job_got_in_a_row_can_be_given_again`.

**Cost:** One more file in `specs/` for such an amendment.
