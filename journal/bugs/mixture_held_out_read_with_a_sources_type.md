# A mixture's held-out file was read with a source's type

**Found by** the tester of public reports and data, a model: `reports/mixture_held_out_read_with_a_sources_type`.

**How it showed.** A uint32 file was read as uint16, because the source whose name sorts first had that type.

**Cause.** The held-out files were opened once for each source, with its keys, and the first was kept.

**Fix.** They are opened once, with the keys of `[data]`, or else what all token sources agree on. No trained bit depends on them, so stored runs get the right reading too.

**Test.** `tests/data/test_right_tokens.py`: `test_a_mixtures_held_out_file_has_the_type_of_the_data_table`.

**Cost.** None.
