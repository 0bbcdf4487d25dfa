# One held-out loss

**Problem.** There were two definitions. The ranks took a float32 tree for each batch and added those
in float64. `evaluate` took one float32 tree over all leaves. Both dropped the rows after the last
whole leaf, and the reference measured nothing, so no test could compare the log with anything.

| Option | Why not, or why |
|---|---|
| One tree over all leaves | The ranks' shares follow the batch's tree, which is not a subtree of it. They would need a second way to split work. Not built. |
| A tree for each batch | The result would depend on the batch size, which published weights don't have. Not built. |
| Each row's float32 sum, added exactly | Any split gives the same integer, and the vote already carries one for the gradient's norm. Chosen. |

Rows are kept apart anyway, so the last leaf can be filled with copies that are not counted. The ranks
now vote once for each measurement, and not once for each batch.

`eval.batches` stays, at 8. Without it, a large validation file would be read in full every 100 steps.

**A wrong guess.** The self-test in inference ranks alone seemed enough. Under another rounding mode
the caller's process failed first, and reported that a sound checkpoint belonged to another spec. The
caller is now tested before it opens the model.
