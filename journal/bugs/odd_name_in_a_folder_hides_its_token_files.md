# An odd name hid the token files beside it

**Found by:** a model, testing the `connectors` part, with `connectors/odd_name_in_a_folder_hides_its_token_files`.

**How it showed:** Every host ended with 2.

**Cause:** obstore fails a listing that has a name which it can't parse.

**Fix:** botocore then lists the folder.

**Test:** `tests/cloud/test_gateways.py`: `test_an_odd_name_hides_no_file_beside_it`.

**Cost:** None.
