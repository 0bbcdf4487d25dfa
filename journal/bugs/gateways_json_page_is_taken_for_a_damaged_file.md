# A gateway's JSON page was taken for a damaged file

**Found by:** a model, testing the `connectors` part, with `connectors/gateways_json_page_is_taken_for_a_damaged_file`.

**How it showed:** Three seconds of maintenance ended all hosts with 3.

**Cause:** Only HTML, or a lack of an ETag, marked a page.

**Fix:** samebits gives its objects no type. A reply with any type counts only if the store then says that another name
doesn't exist, and gives the same ETag again. obstore doesn't show a reply's request id, which would be simpler.

**Test:** `tests/cloud/test_gateways.py`: `test_a_page_is_not_taken_for_a_files_content`.

**Cost:** Two more requests for each file that another tool uploaded with a type.
