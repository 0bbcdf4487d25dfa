# Running a model across hosts

## The problem

A fleet could train a model, but `eval`, `score` and `generate` ran on one machine. Weights that didn't fit it were read from disk for every token, and reading an increment printed nothing for minutes.

## `eval` and `score`

Rows' losses are added exactly, and an item's likelihood depends on no other item. So hosts only have to agree on what the work is, and to cover it. We built one design, and ruled out the others on paper.

| Option | For | Against |
|---|---|---|
| `--part I/N`, as in `prepare` | the least code | a lost part needs a person, and so does adding up the parts |
| a job of the cluster, as a replay is | it exists | a leader, an election and a log, for work that has no state; `score` isn't a step |
| a lease for each part | no work is done twice | a time-out must fit a part of a 9B model, and the job waits for it after every loss |
| **take the part with the fewest takers** | no clock, and a dead, a paused and a slow host are one case | the last parts are computed twice, on cores that would be idle |

A repeated part is compared with the stored one, and a difference ends the hosts that haven't yet answered with `Diverged`. That is luck and no check: most parts are computed once.

Results lie in a folder that is named by the hash of the request, and each file's checksum covers its path. So a host that wakes after its scratch store was emptied and used again can't mix its results in.
We could have let any number of requests share a store. A host with a stale file would then work alone, in silence, so a differing request is refused, by the name of what differs.
For the same reason a late host doesn't take the step from the store: after more training, the same line would print the old loss.

## `generate`

Tensor parallelism over TCP existed for training, and all hosts read their weights at once. Pipeline stages would send far fewer messages, but one host would work at a time, and the decoder knows no cuts.

- A host's rows had to become a buffer of their own. Mapping the whole model and touching a part fails the kernel's overcommit check for just the models that need it.
- **A wrong guess:** that every operation reads only its rank's view of a weight. Experts took the whole buffer behind it. No test had decoded in a group that exchanges messages, and now those of experts and recurrences do.
- Tickets in the store make the groups. A dead host's ticket costs its group one failed dial, and the living take new ones. Spares and late hosts need no further rule.
- A host that finishes closes its links while a peer may still be waiting for a third. So it first stores the result, and a host that loses a peer looks there.
- The transport waits for a frozen process for ever, since its kernel answers. So hosts send beats.
- A spare left after ten minutes, even while a group worked. A group's first host now rewrites a file twice a minute, and each change begins the spare's ten minutes again. Waiting whenever an earlier group is full would need no file, but never ends if all of that group die.
- A new group reads the weights again, and begins at the first token. Going on from the last token would need the tokens in the store.

One token's sum has one row, so its reduce-scatter gave all the work to one host, and then took a second round trip. Sending every subtree to every host took SmolLM2-135M from 139 to 96 ms a token, in one run each.
One process takes 18 ms. The rest is about 1.3 ms for each of 62 exchanges, spread over Python's work for each frame and the switches between two threads on one core. So splitting is for models that don't fit.

## Measured

Three Ice Lake vCPUs of a busy machine, as one process group or as three hosts on loopback, with a folder for the store. So this shows what the mechanism costs, and nothing about real links or many hosts.
[`across_hosts.py`](experiments/across_hosts.py) ran SmolLM2-135M in int8 three times, on texts of 100 to 8,000 characters with a heavy tail. All outputs were equal. These are whole commands' seconds.

| | One machine | Three hosts | One killed halfway |
|---|--:|--:|--:|
| `score`, 12 texts | 9.5, 7.1, 7.5 | 9.5, 8.3, 8.8 | |
| `score`, 300 texts | 25.1, 27.7, 29.0 | 30.1, 29.5, 28.0 | 38.5, 39.3, 36.7 |
| the same in Python | 29.7, 30.1, 25.2 | 33.2, 30.6, 24.4 | |
| `eval`, 12 texts | 7.1, 5.9, 5.1 | 8.3, 7.3, 5.9 | |
| `eval`, 300 texts | 26.5, 27.7, 25.2 | 24.8, 27.8, 24.2 | 35.8, 30.9, 36.2 |
| `generate`, 1 token | 5.7, 6.0, 5.1 | 6.6, 6.3, 6.7 | |
| `generate`, 101 tokens | 7.2, 7.9, 9.1 | 21.2, 15.9, 17.7 | |
| `generate`, 24 prompts of 32 tokens | 9.6, 9.9, 10.1 | 16.0, 16.9, 17.0 | |

The first of each three was before the single exchange. With no cost but the lost core, a kill halfway would take 1.25 times as long.

A random Llama of 1B parameters in bf16, with 16 layers, through Python:

| | ms a token | First token, s | Private memory, MiB |
|---|--:|--:|--:|
| one core | 214 | 5.5 | 2,053 |
| three cores of one machine | 112, 107, 112 | 7.1, 4.5, 3.8 | 2,063 |
| three hosts of one core | 157, 151, 141 | 6.0, 7.3, 6.6 | 775 each |

## Left out

- Every host hashes all published weights, since hashes of different parts don't show that they are of one model.
- Every host takes an increment forward whole, on its disk, since only the whole state's digest shows that this went right.
- Google Cloud Storage. The release of `gcp-storage-emulator` is still [the one that ignores the condition](schedulers-and-clouds.md#azure-and-google). The source of `gcplocal` 0.1.0 never names that header, and conda-forge and Debian have no `fake-gcs-server`.
