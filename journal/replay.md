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

### Without saves, and on the fleet's step

A scratch run was an ordinary run, so it first saved its borrowed increment in full, and then its last step. For one step of the 9B job that is 294 GB which nobody reads.
Now its start entry names the borrowed chain, its origin is owed no save, and its last step is only logged. `inspect`, and the way round a damaged checkpoint, still ask for the last state.

With the chain in its log, the fleet's step needed only a listing of the lender's folders. A replay takes it whenever training would. Lockstep still saves no sums there, since from step 0 they would need a base.

One run each, on MinIO behind 12 MB/s, for step 5 of 47M parameters, from a killed run with only increments, and with a watchdog of 25 s. The cores were crowded, so the seconds only show that no time-out trips.

| | Seconds | The scratch store | A host's peak, GB: in the load; in all |
|---|--:|--:|--:|
| three hosts, the fleet's step, TP 2 | 104 | 248 kB | 2.2; 2.4 |
| four hosts, two stages, TP 2 | 222, of which the load took 86 | 252 kB | 0.76; 3.1 |

| `plan` for 64 rows of the 9B job in `int8-max`, seconds a step | 24 hosts | 32 | 40 |
|---|--:|--:|--:|
| the fleet's step | 1,390 | 1,010 | 798 |
| lockstep, with 24, 16 and 10 stages | 2,000 | 883 | 599 |

- We had guessed that the fleet's step would be far quicker. On calm hosts the plan doesn't say so, since stages recompute less. It is the default for what a lost host costs.
- My first try began at step 0. For 20 s after its last host was killed, the run still said that it was waiting for hosts, so its increments might have been deleted. A replay now says when it starts earlier for that reason.
- Reading the time-outs found a bug in training. After a load of over two watchdogs, every host had "computed no leaf" for that long, and those that the job could spare were left out. The simulated fleet then got no further. That clock now starts after the load.
- A replay from step 1 past that step still saves the initial state, as its increments' base. To borrow the run's would leave the initial weights unchecked.

### A used scratch store

The first host's head stands for all later ones. We first refused it only if a step had been trained again and had come out otherwise, so that a live run's void would stop no late host.
That left three stale answers. With no `--to`, steps that were rewound and not trained again still passed. So did steps that came again with the same digest, whatever else their records said. And `inspect` took the next step apart under a spec that had since been amended.
Now the rule reads the entries, and not the steps: any rewind since that head to before the last step refuses it, and so does another spec for that step. A late host is thus refused if a live run voids one of the replay's own steps, which is the cost.

A replay that is under way doesn't look at the run again. Its receipt names its head, and a rewind just after its end would be no different.

### When the run deletes the borrowed checkpoint

A late host couldn't read the manifest, so it began another scratch run from an earlier state. With `--min-hosts 2` it then waited for ever, even if the first had finished.

| Option | Verdict |
|---|---|
| Copy the checkpoint | It is 147 GB at 9B, which borrowing was built to spare. |
| Let the late host join | It may have nothing to load, and a failed load ends the scratch run for all. |
| **Copy only the manifest, and let the host follow the log** | Chosen. It compares the others' steps for itself, and joins once they have a full save. If their job dies first, it begins earlier, as they must. |

- I expected the fleet to go on undisturbed. But its next increment finds the base missing, and a new generation begins, on the state that the hosts still have.
- A state that was computed again, on the way round a damaged checkpoint, lies in each host's own temporary folder. My first version noted that one too. By reading, a late host would then have followed hosts that waited for it.

### Held-out losses

No replay compares them, and a receipt now says so, as `not_compared`. That is worked out from what the log has and the replay lacks, so it names layers' norms too.
We didn't build the comparison. Each generation may bring other held-out files and another `eval.batches`, and earlier releases recorded less of that. An error there would accuse a sound run, and tell its owner to rewind weights that are right.

### Receipts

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
