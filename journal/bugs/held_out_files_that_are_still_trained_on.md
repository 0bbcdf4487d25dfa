# Held-out files that came later could be trained on

**Found by** a tester of the fixes to data, a model: `data/held_out_files_that_are_still_trained_on`.

**How it showed.** A restart held out text that the run had trained on, or a copy of a source whose weight began later. An amendment trained on a copy of a set that a restart had added.
A fork of a 0.3.0 run held out the text of a compressed training file.

**Cause.** A restart's check saw only token files, and only past steps. An amendment compared a restart's sets by inode. Release 0.3.0 sampled a compressed file's own bytes.

**Fix.** A restart checks each new set, of text too, against past and coming steps. An amendment compares samples. A compressed file that is still as recorded is also known by its text.

**Test.** `tests/audit/test_held_out_later.py`.

**Cost.** A fork, an amendment of the data and a restart with new held-out data read the ends of the recorded training files once more.
