# The head of a training file could be held out

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** A new run took a file's first tokens, or a text's copy with other line ends, as held-out data.

**Cause.** Files were compared by samples of their bytes, all of which had to match.

**Fix.** A held-out file is refused if it has a training file's tokens until one of the two ends.

The report's third case, a script that passes its whole training arrays as `held_out`, is no bug. It says in plain sight which rows to score, as for a training loss without dropout, and
our own tests and frozen runs do so. A refusal was tried, and broke one of them. Whole arrays beside the part of them that trains are a slip, and are refused
(`test_the_whole_of_split_arrays_is_not_held_out`).

**Test.** `tests/audit/test_held_out_apart.py`: `test_nor_is_a_files_head_or_its_copy_with_other_line_ends`.

**Cost.** A first start with held-out files reads 64 tokens of each training file.
