# Readers took weights that had changed in a temporary file

**Found by:** a model tester.

**How it showed:** One bit changed in the copy that a reader makes of a live run's weights. `export` wrote other weights under the true digest, and `eval` gave another loss, with code 0. The same went for weights that inference keeps on disk for want of memory.

**Cause:** Both files were checked on their way in, and never on their way out.

**Fix:** The copy keeps a checksum of each block, and reads only whole blocks that match. Weights on disk are mapped, so they are compared with their checksums after each use, before a result is returned or stored. Tokens that were streamed before that are followed by the error.

**Test:** `tests/inference/test_changed_files.py`.

**Cost:** 8 bytes of memory a block, and one hash each way. Weights on disk are read once more for each call, or for each part of shared work. Neither was timed.
