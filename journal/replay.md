# Replay without the user's code, and forks that stand alone

An auditor may not trust the run's author, so a store must not be able to run code. The spec holds the traced
graph, so replay needs only data. That changes what "the model code differs" can mean: replay itself always computes
the recorded graph, and the source is checked only if the auditor brings it, by tracing it and comparing specs. Data
and code are both settled before the first step, so what is left for a step to show is the state. The loss, the
norm and the digest then say how early in the step the two part. The other option, storing a pickled model, was
ruled out and not built.

Replay ignores the store's cache of chunk hashes. The cache saves a restart from reading 100 GB, but it would
leave the data that no replayed step touches unchecked, and the verdict on the data would mean less.

## On many hosts

A replay used one machine, where the run had used 64, so reaching one step of a large job could take days. The auditor
may only read the run, and the hosts' protocol keeps its lease, log and checkpoints in a store.

| Option | Verdict |
|---|---|
| Each host replays other stretches by itself | Needs no protocol, and `--from` and `--to` allow it. But one stretch takes as long as before, and the state must fit one host. Not built. |
| A small protocol for replays alone | A second election and a second recovery to get right. Not built. |
| Fork each stretch into a scratch store, and `join` it | Copies a checkpoint through one host while the others wait. Not built. |
| The same, but reads of that checkpoint go to the run | Chosen. The protocol is untouched, and no call that writes can reach the run's backend. |

A fork doesn't point at its parent's checkpoint, because retention would delete it (below). A replay is short, and on a live
run it starts only from checkpoints that are kept for good. Hosts that start at different times would still see different
logs, and draw different samples, so the first records its head and the others read the log up to there.

Three hosts of two ranks, started a second apart, replayed 3 of 11 stretches of a small run while it trained, and gave the same
receipt. Each stretch has its own election, and with `--min-hosts 2` each began on two hosts and grew to three 3 to 12 steps later.
No replay was timed, or run on more than one machine.

A receipt names a head, which fixes every digest before it. The report compares each step's digest then and now, and doesn't
void a receipt at a rewind: steps that were trained again with the same bits have been recomputed all the same.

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
