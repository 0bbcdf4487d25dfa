# A gateway's page was taken for an empty folder

**Found by:** a model tester of the audits (`maintenance_page_is_taken_for_an_empty_listing`).

**How it showed:** After one such answer to a listing, `verify` passed a damaged run, `verify --head` accused a sound one, and a pattern of
data files left one out. Release 0.3.0 has it too.

**Cause:** obstore parses any markup as a listing with nothing in it, and doesn't show the reply.

**Fix:** An empty listing counts only if it comes again, just after the store itself has answered a `GET`.

**Test:** `tests/store/test_passing_faults.py`: `test_a_gateways_page_is_no_empty_folder`.

**Cost:** Two more requests for each listing that is empty.
