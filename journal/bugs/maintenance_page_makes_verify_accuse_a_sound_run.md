# One maintenance page made `verify` accuse a sound run

**Found by:** a model, testing the new code, with `store/maintenance_page_makes_verify_accuse_a_sound_run`.

**How it showed:** A gateway's 200 with a web page gave code 3.

**Cause:** Only an empty answer was asked for again.

**Fix:** A reply that is HTML, or has no `ETag`, is the store's failure. Any bytes that fail their hash or checksum are
read once more.

**Test:** `tests/store/test_passing_faults.py`: `test_a_gateways_page_is_no_object`, and
`test_no_one_garbled_answer_is_damage`.

**Cost:** A damaged file is read twice.
