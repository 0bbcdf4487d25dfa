# Ranks lost what a script had set on a dataset's class or module

**Found by:** a model that tested the connectors (`connectors/ranks_lose_what_the_script_set_on_a_datasets_module`).

**How it showed:** A script set a class attribute that chose the dataset's language. The run recorded that fingerprint,
and the ranks trained on the default's rows.

**Cause:** A caller with threads hands its job to a new interpreter, which imports the dataset's module afresh. With a
stated `fingerprint`, nothing was compared there.

**Fix:** A pickled dataset carries a hash of its stated fingerprint and of 16 rows, which each rank compares before its
first read. A difference is refused, with advice. Pickling the user's modules by value would carry such settings, but
not those of installed libraries, and makes two versions of each class. A lost setting that changes neither the
fingerprint nor a compared row is still not seen.

**Test:** `test_a_setting_that_the_ranks_would_lose_is_refused` in `tests/training/test_inherited.py`.

**Cost:** The caller, and each rank at each start, read 16 more rows of a dataset class.
