# Many files under one licence delayed a start for minutes

**Found by** the model tester of these fixes to data: `many_files_with_one_header_hang_the_start`.

**How it showed.** With 3,000 training files and 300 held-out ones, a new run had not started after a minute.

**Cause.** The [search for a file's head](head_of_a_training_file_is_held_out.md) compared every pair that opens alike, and looked through all files for each read.

**Fix.** It compares a set's 16 longest files, and a dataset keeps where each file begins.

**Test.** None, since only the time shows it. The script passes.

**Cost.** None.
