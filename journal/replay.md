# Replay without the user's code, and forks that stand alone

An auditor may not trust the run's author, so a store must not be able to run code. The spec holds the traced
graph, so replay needs only data. That changes what "the model code differs" can mean: replay itself always computes
the recorded graph, and the source is checked only if the auditor brings it, by tracing it and comparing specs. Data
and code are both settled before the first step, so what is left for a step to show is the state. The loss, the
norm and the digest then say how early in the step the two part. The other option, storing a pickled model, was
ruled out and not built.

Replay ignores the store's cache of chunk hashes. The cache saves a restart from reading 100 GB, but it would
leave the data that no replayed step touches unchecked, and the verdict on the data would mean less.

## Forks

| Option | Cost | Verdict |
|---|---|---|
| Point at the parent's checkpoint | nothing | the parent's retention would delete it |
| Hard-link the files | nothing | one file system only, and damage is shared |
| Copy, checking the digest on the way | 1.7 s for 1.5 GB, in 300 MB of memory (a probe on a shared machine) | chosen; the only one built |

A fork records its parent's head, and a replay reads the parent's log only up to it. Otherwise a later rewind of the
parent would void the fork's past.

## Rewind

A rewind keeps the files of the checkpoints that it voids. The first version kept them but had no way to use them, so
`--to 1` typed for `--to 1000` would still have cost the whole run. A fork may now start from one.

## The report

The first timeline called every generation without an `ended` entry a fault. A host that joins ends a generation
that way too, with nothing lost. It now marks a fault only where steps were left unsaved, which misses a crash just
after a save; the cause is shown either way. Charts are SVG drawn in Python, with at most 400 points and a band from
least to most, so the page needs no script and stays under 150 KB at 50,000 steps.
