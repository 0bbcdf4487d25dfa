# Who reads a user's dataset class

## The problem

Each rank had its own copy of the user's object, by a fork or by a pickle. A copy can differ from the original: `__reduce__` forgets a setting,
a module is imported afresh, a file's offset or a connection is shared. Each such bug had been fixed by itself, which took about 800 lines.
A class that states a `fingerprint` was compared on only 16 rows. With a copy that differed in another row, `train` left the reference at step 2, and `verify` passed.

## The options

| Option | Result |
|---|---|
| Compare more rows at the start | Tried in 0.6.0 and [undone](bugs/stated_fingerprint_hides_changed_rows.md): slow, and a bad machine's hashes could never be voided. |
| The script reads, in a thread of its own | Not built. Callbacks would not delay training. But an SQLite connection refuses other threads, thread-local state would be a second copy again, and a callback could move a file's offset during a read. |
| **The script reads, in the thread that called `train`** | Chosen. It is the thread in which the reference reads, so nothing is left that could differ. |
| Store the rows, as for a feed | Not built. One host would read for all, and the store would hold a copy of the data. |

That leaves one copy for each host, since each runs its own script. So if a class only states its fingerprint, every rank takes the step's whole batch and hashes it.
The hashes travel with the step's totals, which costs no further round, and no update follows unless they are equal. Hosts outside a strict majority report the error,
while the others wait for the next generation. So the failure policy leaves out only the former. The hash goes into the step's record, and is voided with it.

Hashing only a rank's own leaves would be cheaper. But no two hosts would then read the same row, and a host with other data would pass.

Other data gets no hash in its records: each read is already checked against the spec, and a whole batch for each rank would multiply a bucket's requests.

## What it costs

A Llama of 2 layers and width 128, 32 rows of 128 tokens, 4 ranks on 4 cores of a busy machine. The median step of three alternating runs, in ms. All had one digest.

| CPU time for a row | 0.6.0 | Now |
|---|---|---|
| almost none | 72, 48, 54 | 58, 58, 60 |
| 2 ms | 64, 73, 64 | 124, 126, 131 |

A step now waits for its rows to be read one after another. Reading a step ahead could hide that, and was not tried.
A slow callback now delays training on a class, and the watchdog counts that time. Finished leaves are not kept for a class with a `fingerprint`, since nothing says which rows they had.

## One object now outlives a failed read

A rank that failed used to get a fresh copy. Now a read that raised or was interrupted may leave an answer unread in a connection, and the next row would get it.
A feed is barred after that. A class has hashes of some rows, so it compares those first, and goes on if they hold.

## What stayed

- Reads have one thread of BLAS and PyTorch. Stored runs' bits depend on that, and so does a run that moves to a machine with more cores.
- A fork still drops the connections that it inherits, or their peers would wait for the ranks to end.
- The 16 rows of each start. An edit between two starts shows only in those, or in a step that is redone or replayed.
