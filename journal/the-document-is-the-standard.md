# The document is the standard

## The problem

The manual says that it defines every bit. The other tests can't show that: the kernels, the NumPy
definitions and the documents had the same authors, so a fact that only the code holds goes unseen.

## The test

`examples/from_the_docs.py` was written from arithmetic.md, operations.md, step.md, data.md and
reference.md, with no source file, test or journal entry open. It imports NumPy and BLAKE3. On its
first run, its last digest was samebits' in `fp32` and in `bf16`.

One config proves little, so 48 random ones followed, of five steps each. They varied every size,
the grain, `leaf_rows`, the schedule, the betas and the precision, down to a vocabulary of 3 and
rows of one token. 13 differed at first, all with `beta1 = 0`. That was the program's fault: it had
left out the documented cases of `log(0)` and of a very small `exp`. With those, all 48 agreed in
every loss, norm and digest. `tests/test_from_the_docs.py` keeps two configs in both precisions.

The program covers no GPT-2, SGD, `rope_scaling`, masks, attention dropout, token files or general
operations. For those, the documents have not been tested in this way.

## What had to be guessed

No statement was wrong, and each guess was right. The documents now say these things.

| Page | Gap | Guess |
|---|---|---|
| operations.md | Values are float32, so is `f32(1 / (1 - rate))` worked out in float32? It matters at a rate of 0.15, though not at 0.1. The same goes for `1 / sqrt(head_dim)` at 6 and 18. | float64, rounded once |
| operations.md | Llama's backward pass left out dropout, and its forward pass the biases. | as in the layers' own sections |
| operations.md | Which dropout streams a block uses had to be derived. | `2N` and `2N + 1` |
| operations.md | Only the embedding's row named `init_std`. | all normals use it |
| step.md | "Every other scalar is float64" seemed to include the summed loss. | float32 |
| data.md | `data.seed` had no default. | 0, not `train.seed` |
| arithmetic.md | The NumPy line for `words` reads from element 0, and `zipf` needs elements near 2^35. | NumPy's `counter` is `i // 8` |

## The store, read by an auditor

A script written from formats.md checked the chain, rebuilt every stored `state`, and recomputed each
checkpoint's digest from its shards. It worked at once on a run, a fork, a rewound run and a user's
own model. The state's keys had to be gathered from a table, and are now listed. Python's `json`
writes the spec's `1e-8` as `1e-08`, so a spec must be hashed as it is stored.

The data's fingerprint could not be recomputed: data.md said only "a hash of those hashes". Its
formula was taken from the source, and then checked against two runs.

Using the commands of audit.md found two faults in the code.

- `replay --script examples/classifier.py` said "ok", but first trained a whole run into a folder
  named `replay`. The example had no `__main__` test, and saw samebits' arguments as its own.
- When a mask had moved, the message asked for `--data`, which doesn't move masks.

## Other versions

The oldest and newest dependencies gave the same bits, and each showed a fault that the usual
environment hid.

- conda-forge's Python has no `os.memfd_create`, so training from a process with threads crashed.
  The C library's function is now called directly. A temporary file would also have done, but would
  put a pickled dataset on disk.
- While it draws a bar, rich 13.7 replaces `sys.stdout` with an object that is no terminal. The bar
  stayed at step 1, under plain lines. One more condition fixed it, so the lower bound stays.
