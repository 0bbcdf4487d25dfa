# A file that couldn't be read was taken for absent

**Found by:** two model testers.

**How it showed:** Four seconds without the bucket cost a run its base's end tokens for good. A short denial exported a model without its tokenizer. With a bucket's tokenizer gone, `generate` ran past the end, and an adapter named a base that had been replaced. On Python 3.14, a pattern left out a dead mount.

**Cause:** Fallbacks caught every refusal, and some every error. Guards asked `os.path` about addresses. From 3.14 on, pathlib answers False after any error.

**Fix:** A denial is a kind of its own, which `unless_absent` lets through. A new run looks once more, strictly, for what it records. Guards take addresses, and `userfiles.mode_of` knows absence only by its error codes.

**Test:** `tests/data/test_unreadable.py` fails each listing of a start and of an export in turn. `tests/data/test_replaced_files.py` has the newer pathlib, and `tests/interop/export/test_other_base.py` the adapter.

**Cost:** A new run, and an export, must be allowed to read the tokenizer that they name. An adapter's export downloads its base from a bucket to compare it.
