# A reference that shares no lowering

The reference trainer had no ranks, but it ran the same lowering, passes and arena as every rank. So it checked the
sharding and nothing else. With attention's key and value gradients swapped in the lowering, it agreed with four ranks,
and `replay` said ok. Tests against PyTorch see such a bug, but only for the models in the tests, and only above their
tolerance. A user or an auditor had nothing to run on their own model.

`reference/plain/` is a second implementation of the operations page: a function for each node, one leaf at a time.
Values are whole and unpadded, so `gather` and `split` do nothing, and a split axis matters only where it orders a sum.
An import contract keeps it from `runtime/`, `tensor_parallel/` and `nn/`, also through other modules.

## Kernels, or their NumPy definitions

The definitions would make it independent of the C too. Seconds for a step in fp32 on one thread, on a shared machine
with a load of twice its cores, so only the ratios mean much. All ways gave the same digests.

| Model and batch | Usual reference | Plain, on kernels | Plain, on NumPy |
|---|--:|--:|--:|
| Llama of 5.5M parameters, 256 tokens | 0.51, 0.17, 0.12 | 0.26, 0.44, 0.28 | 63.7 |
| the same, 16,384 tokens | 11.8, 5.3, 5.3 | 8.1, 10.8, 7.3 | not run |
| GPT-2 of 82M parameters, 512 tokens | 8.1, 5.4, 5.9 | 5.8, 9.2, 6.4 | not run |

NumPy is about 200 times slower, since it makes an exact FMA from a dozen float64 operations. That projects to over an
hour for one step of the second row. So the interpreter calls the kernels for products, attention, norms, activations,
softmaxes and row sums. Rotary positions, column sums, the embedding's gradient and the trees inside a leaf are its own
NumPy. The kernels have their own check against the definitions, in the tests and in the self-test at each start.
`--set layout.isa=numpy` already swapped one for the other, so the slow way needed no code, and a test runs it.

## What it finds

It gave all 300 stored steps of the eight frozen jobs on its first run, and equals the runtime on 100 random models and
in every operation's own test. So it found no bug in the runtime.

Eight bugs are planted in `tests/reference/test_planted_bugs.py`. With each, two TP ranks still equal the usual
reference, and a plain replay differs at step 1. One only adds a tensor's gradients in another order, which no comparison
with a tolerance could see. With the key and value swap edited into the source, `train --ranks 4` and then `replay` said
ok, and `replay --plain` stopped at step 1, naming the backward pass.

## What it can't find

- It shares the traced graph, the types that are inferred from it, the data order, and the reference trainer's tree over
  the leaves, optimizer and digest. `examples/from_the_docs.py` checks those for a Llama, and PyTorch's tests check tracing.
- It follows the page, but was not written blind: the page doesn't say what each node keeps in `ints` and `floats`, and
  those were read beside the lowering. A mistake that the page and the lowering both make would be here too.

A second trainer was not built. The optimizer is a few lines around one kernel, and a copy would be one more step loop
to keep in line.

The first form of the planted-bug test patched the lowering and then replayed on four ranks, expecting them to agree.
They differed, because they don't inherit a patch from the calling process. The test now runs its TP ranks as threads.
