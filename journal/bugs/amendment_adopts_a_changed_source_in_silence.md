# An amendment adopted a changed file that it didn't name

**Found by** a model tester of the audits: `amendment_adopts_a_changed_source_in_silence`. No release has it.

**How it showed.** After an amendment of `data.held_out` or of one source, the run trained on another source's damaged file, and no line named that.

**Cause.** Every source got a new fingerprint, and none was compared with its old one.

**Fix.** If a source's fingerprint changes and no key names its files, kind or tokenizer, it is read by its old table too, and must have the old fingerprint.
So must held-out files, as a model tester of the fix found (`amendment_adopts_other_changed_files`). Tokens can't be compared once their old mask or tokenizer is replaced, since one fingerprint covers both.

**Test.** `tests/audit/test_amended_data.py`: the first two tests.

**Cost.** An amendment that cuts the same files into other rows reads them once more.
