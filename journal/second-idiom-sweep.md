# A second sweep of PyTorch idioms

**The problem.** The [check of imports](import-check.md) was built from the cases of the first sweep, so those can't say what it misses.
A language model that had not written it made 554 new idioms from tables, and judged the results. No person labelled them.

**The method.** [sweep.py](experiments/idiom_sweep/sweep.py) trains each for 2 steps of 24 rows, in PyTorch and here. It compares losses, metrics,
`evaluate` and, for layers, `predict` to 1e-5, and each weight's change to 2e-4. That is 10 to 300 times tighter than the check.

| Result | Before | After the fixes |
|---|---|---|
| agrees | 390 | 399 |
| refused, with the cause | 138 | 149 |
| refused by the comparison with PyTorch | 9 | 4 |
| a traceback from PyTorch | 2 | 0 |
| **differs in silence** | **13** | **0** |
| off by 1.2e-5, taken for rounding: `tanh(200 * h)` | 1 | 1 |
| fails in PyTorch itself | 1 | 1 |

Release 0.4.0 gives 401, 147, 4, 0, 0, 1 and 1 in these rows.

Of the 149, 73 need an operation that isn't there, such as `erf`, `round`, `selu`, `x[mask] = 0`, or `nll_loss` after a transpose.

| Found | Chosen | Why not the other way |
|---|---|---|
| 10 casts to 16 bits were dropped | refused in a float32 run | Rounding at the cast isn't enough: PyTorch rounds every later operation and the gradient too. |
| 2 dropouts stayed on after `eval()` | refused | A held-out loss here has no draws. |
| 1 branch on `self.training` was under the tolerance | an export after `eval()` must have the same operations | No tolerance finds a clamp that the first rows don't reach. |
| `hardtanh` and `relu6` had a gradient at their bounds | mended | |
| `w.sum() + 1e-8` was read as a floor, so a negative sum gave a loss of 1e8 | the number is spread over the weights | The check saw it only because the first rows' sum was negative. |
| a metric's `cross_entropy` took its classes from the last axis | mended, and metrics are compared | It was refused only because the axes' lengths differed. |

**Generation.** A mask for rows of 8 can't show a window of 8 or more, nor can a graph show a branch on the length. So a module of the user's own
now generates only as far as its rows. [families.py](experiments/idiom_sweep/families.py) trained 30 kinds of transformers model on rows of 6
and asked for 14 tokens. The check passed all 30. Of them 18 gave PyTorch's logits to 2e-6, 9 named their limit, and 3 can't generate.

**The weighted mean** was trained for 60 steps with 7 kinds of weights, with float32 sums, integer sums, and a delay. For the 3 kinds with the wildest
weights, 3 hosts that resumed as 2 with TP gave the records of one process in all 9 runs. Two faults:

- A sum over weights that add up to 0 was divided by 1 and applied. It now counts as not finite.
- With integer sums, weights near 1e-7 and no weight in the first leaf, every gradient rounded to 0 and the quanta never changed. The held-out loss
  stayed at 0.494, against 0.073 with float32 sums. The first quanta now come from the first leaf that has a gradient, and it reaches 0.073 too.
