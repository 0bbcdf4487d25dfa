# Imports in two threads refused each other

**Found by:** a model that tested the connectors (`connectors/imports_in_two_threads_refuse_each_other`).

**How it showed:** Jobs that a thread pool made of PyTorch modules were refused with assertions of `torch.export`.

**Cause:** An export patches PyTorch for the whole process.

**Fix:** One lock is held wherever a module is run or read.

`pretrained` holds it too while transformers loads, as a second model showed that it must
(`models/pretrained_in_threads_fails_or_unties`).

**Test:** `tests/models/pytorch/test_callers.py`.

**Cost:** Threads import, and check, one at a time.
