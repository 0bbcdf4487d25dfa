# A held-out file among wrapped training files was taken

**Found by** the tester of public reports and data, a model: `reports/held_out_file_among_training_files_not_refused`.

**How it showed.** The refusal was missed in a `Mixture`, after `hold_out`, and for a Megatron pair named by each of its halves.

**Cause.** Both sides had to be exactly `Tokens`, and `.idx` and `.bin` were two files.

**Fix.** Any training data is compared, and a pair is known by its tokens.

**Test.** `tests/audit/test_held_out_apart.py`: `test_a_held_out_file_is_found_in_any_training_data`.

**Cost.** A stored run with such a set must leave it out to resume. No trained bit depends on it.
