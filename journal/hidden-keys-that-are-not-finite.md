# Hidden keys that are not finite

## The problem

Attention's tiles multiplied a hidden key by a probability of 0, and skipped only tiles that were wholly hidden. `0 * NaN` is NaN, so the
size of a tile decided where a NaN went. A job whose masked padding held NaN trained on AVX2 and skipped its steps on AVX-512, and a replay on
the other processor called the run wrong.

We had known that NaN spread differently. The wrong guess was that the sequence's loss is non-finite either way: it isn't when the loss masks
the padding too. On that guess, attention was the one kernel left out of the tests with non-finite values.

## The options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Let a NaN spread through its whole sequence and head | Stored runs with finite results would no longer replay. |
| Refuse data that isn't finite | The same, and a model can make its own NaN. |
| Mask every term of every chain | It adds work to the innermost loop, for values that almost never occur. |
| **Compute a tile again, from the seen terms only, if its sums aren't finite** | Chosen. |

A hidden term is either an exact zero or NaN, and a NaN never leaves a chain. So a finite sum is already that of the seen terms, and "a hidden
key is no term" is the only definition that keeps every finite result of every instruction set.

The check reads one row of a tile, because a non-finite right factor shows in all rows. The left factors of hidden keys are 0 unless a query's
`mean` isn't finite, and that is checked once a block.

## The cost

One thread of a busy machine, with the old and new modules called in turn in one process. The cells are the median ratio of new time to old,
forward and then backward, from one run of 150 pairs (25 at 1,024 tokens).

| Tokens, head width | AVX-512 fp32 | AVX-512 bf16 | AVX2 fp32 | AVX2 bf16 |
|---|--:|--:|--:|--:|
| 128, 64 | 1.004, 0.992 | 1.000, 0.995 | 1.002, 0.989 | 0.995, 1.004 |
| 1,024, 128 | 1.011, 1.013 | 1.011, 1.010 | 1.006, 1.004 | 0.965, 0.926 |
| 203, 42 | 1.009, 1.013 | 1.033, 1.017 | 0.998, 0.996 | 1.003, 1.007 |

When every query and value is NaN, attention takes 2.2 to 5.7 times as long as with finite ones.

## Elsewhere

A norm's backward pass had the same kind of fault. In the lanes past a row's end it multiplied 0 by `(0 - mean) * scale`, which can overflow,
and whether a row has such lanes depends on the vector's width. They are now cleared.

`tests/arithmetic/test_non_finite.py` plants non-finite and overflowing values in every kernel, and in random models in random layouts. It
found nothing in products, int8 or cross-entropy. One difference remains, which nothing can observe: the gradient of a parameter's padding rows
can be NaN in the runtime and 0 in the plain interpreter, in a step that is not finite anyway.
