# One copy of the weights a host, and how it is checked

**Decision:** all replicas on a host read one working copy. An owner takes an xxh3 checksum of every
32,768 elements that it writes, and every host checks all of its copy after every step.

A copy that differs gives wrong gradients with no other sign: the step digest covers the owners'
state, and would faithfully record the wrong result. So the check must come after the last read of a
step, and before the write that would destroy the evidence.

| When to check | Why not, or why |
|---|---|
| At checkpoints only | The next update writes over a flip, but its effects stay |
| On arrival | Proves only what the frame's checksum already has |
| As each rank ends its backward pass | A slower replica may read the flip later |
| **Received rows: when all of the host's ranks have ended backward** | Before the vote, which lets new rows in |
| **Owned rows: just before their update** | The vote is the barrier, and the read warms the cache |

The work is divided among a host's ranks. Checking and renewing took 0.25 ms of a 410 ms step for S in
fp32, and 3.5 ms of 4,460 for M in bf16 (16 ranks, probes on a shared machine).

A float32 working copy *is* the owner's master weights, which saves four bytes a parameter. That is
safe only because owned rows are checked right before the update, and again after a snapshot's copy.
Checking them before the vote, the first plan, left the whole wait for the vote unguarded.

## What the tests found

- Weights were first sent straight from the working copy. A bit flipped there while the frame was in
  flight failed the *frame's* checksum: nothing wrong was committed, but a link was blamed and no
  tensor named. They now leave from a private copy, which costs one copy against a send to every host.
- After a non-finite step, ranks waited for ever for weights that nobody sent. Such a step now checks
  and sends the unchanged weights, and then votes again. That also means that a flip which causes a
  NaN is reported as a flip, whichever rank would have spoken first.

Not covered: a flip in an activation or a gradient, or in moments or bf16 runs' master weights
between steps. Only redoing the step, or a replay, shows those.
