# The baseline, which entries call `first-cluster`

The first commit that did the whole main job is:

    01483c110dabaa4ee324f64a5b12b3729c11ddba

At that commit the demo trained 3.3 million parameters on 4 ranks (TP 2 x 2 replicas), resumed on 3
hosts over TCP, and matched the reference on 40 of 40 steps. Later versions are timed against it.

It is not a naive baseline. It already had the C kernels, the traced graph on one arena, shared
weights and background checkpoints. Its bits are not those of arithmetic version 1: the way that
cross-entropy joins its leaves changed afterwards, before the freeze.

## The freeze

Arithmetic version 1 and store format 1 were frozen at

    5a0b6f242165a00a7338083cd49d7f11878021bd

`tests/frozen` and `tests/store/format1` have not been written since. An earlier set of digests, stored
a few commits before, had to be replaced because of the change to cross-entropy.
