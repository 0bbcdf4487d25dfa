# One answer to what a checkpoint needs

Release 0.5.0 added chains of increments, `backup` and `recover`. Each had its own test of a whole checkpoint and its own way to delete, and testers found over thirty bugs between them. These rules replaced that.

| Rule | Where |
|---|---|
| A checkpoint needs its own files and those of the chain in its manifest. | `store/soundness.py` |
| One deleter removes only what the log has given up, and no remaining manifest is built on. It removes nothing twice. | `store/sweep.py` |
| The log outranks a mark wherever it knows better. A rewind's mark says which manifest and which entry it means. | `store/marks.py` |
| A copy never replaces a sound file, and never writes bytes that it hasn't checked. | `store/copying.py` |
| A history is the spec of each step. | `store/histories.py` |
| Every choice of a history has a record beside the checkpoints. | `store/lost_amendments.py` |

None of them changes the fold, so every stored log adds up as before. Keeping a damaged increment's chain in the state's `needed` would have been shorter, but a log knows nothing of the increments that it lost.

The commit has a check of its own, by listings. Asking for each header of a large chain would take tens of thousands of requests a step.

`tests/store/test_random_operations.py` draws sequences of commands, kills, restores and damage, and compares the run and its backup with a plain model.
