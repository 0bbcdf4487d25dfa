# One parameter's gradient was noise after a drop

**Found by:** a model tester, from the list of known faults.

**How it showed:** With integer sums, one layer's input was 100 times smaller for a step. Its gradient erred by 301%.

**Cause:** A step was computed again only if a quantum was over every term of the whole model.

**Fix:** Each parameter is [judged by its own noise](../judging-sums-by-their-noise.md), under the spec's key `judged_sums`.

**Test:** `tests/optim/test_noise.py`: `test_one_parameters_drop_leaves_its_gradient_precise`.

**Cost:** New runs with integer sums have other digests from their first noisy step. Small jobs computed 0 to 12% more steps, and a benchmark's first 60 steps took 8% longer. Adapters' sums take a third more bytes. An owner reads its gradient once more.
