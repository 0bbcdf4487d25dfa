# The report listed only the first data

**Found by:** a model tester of the audits (`report_lists_only_the_first_data`). Release 0.3.0 has it too.

**How it showed:** The report of a run with amended data lacked that data's fingerprint and most of its files.

**Cause:** It read only the start's spec and sources. The amendment's own line was cut at 80 characters, with no mark.

**Fix:** It lists the fingerprint and the table of each amendment that changed the data. A line that is cut ends in dots.

**Test:** `tests/audit/test_report.py`: `test_it_has_each_amendments_data`.

**Cost:** A key in `report.json`, `amended_data`.
