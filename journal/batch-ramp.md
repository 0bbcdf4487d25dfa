# A batch that ramps

**The problem.** A larger batch later in a run took a fork: a new store, and a restart of every host. The graph is traced for one
batch size, and the layout, the buffers and the root of the tree all came from it.

| Option | Why not, or why |
|---|---|
| Keep the largest batch's tree, and mask the rows that a step lacks | Early steps would cost as much as late ones, or the masked subtrees would need zeros from somewhere. The rows would bunch on the left, and the bits would depend on a batch that the run has not reached. |
| End the generation at each step of the ramp | It could choose a layout for each size, but it costs a save and a load, and the protocol would have a new reason to stop. |
| **Give each step a tree over its own leaves** | Programs were already lowered for each micro-batch's size, and balancing already gave ranks new stages between steps. So only the root had to become a function of the step. |

None of the others was built. With the third, a ramp has exactly the bits of a chain of forks, which is its test.

`train.batch` stays the largest size, which the graph is traced for and the layout chosen for. The ramp lists the smaller ones, each with
the last step that has it. So a model that uses the batch's size as a number sees `train.batch` throughout.

**Two things that were not obvious.**

- A fast host sends gradients of step n + 1 as soon as it has the totals of step n, perhaps before a slow owner has begun that step.
  So an owner takes the next root before it gives its part of the totals, and not when it takes its next stages.
- A smaller batch can need more memory. With a micro-batch of 5, a tree of 5 leaves is one pass of 5, and one of 6 is two passes of 3.
  The stack's levels and the estimate take the largest over all sizes.

**The price.** The layout is for the last size. With fewer leaves than replicas some replicas are idle, so a step with 30 rows on 64
replicas takes about as long as one with 60. `plan` shows that.
