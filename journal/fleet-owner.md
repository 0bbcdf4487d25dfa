# A fleet's owner: states that never change, checked totals, and the first base

## The problem

An owner must report a step's hashes before the commit, yet hold only committed state. Its state is also read by others for a long time: by a full save
for minutes, by an heir, and by every host that fetches weights. In release 0.6.0 a save that was still uploading held up the next update, for 105 s on a real fleet.
And the 9B model's state doesn't fit on 29 hosts of 32 GiB.

All times are CPU nanoseconds for each value, from `experiments/owner_costs.py`, on a Xeon whose cores other jobs shared. Runs differ by up to 40%.

## An update writes a new state

| Option | A step, beside Muon | Memory | What else it needs |
|---|--:|---|---|
| Update into scratch, and again in place after the commit, as first designed | about 15, and 8 to 10 after the commit | 2 bytes a value for Muon's directions | a lock between updates and each kind of reader; a copy or a spool for each save; code for a half-applied shard |
| **Chosen:** write the next state beside the old one | 19 to 28, and nothing after the commit | a second state until the commit, and a third during a save | a budget, past which states are files |

The first option was timed only in parts: its second update by itself, and its first as the chosen one less the cost of new pages. So CPU time doesn't decide.
The chosen one has no readers' locks and no snapshot. A save or a hand-over just keeps a reference. A commit costs nothing, so the new weights can leave at once.

Its price is memory, which the 9B job lacks. But that job needs its state in files anyway, so one mechanism serves both: an array that doesn't fit the budget is the mapping of
an unnamed file. That costs 32 to 41 in place of 19 to 28, mostly for page faults. It was not timed on a slow disk.
Three real hosts trained 38M parameters through a notice and a kill, once each way. With every state in a file, an owner's anonymous memory peaked at 470 MiB in place of 2,187,
and the nine steps took 81 s in place of 83.

## Against the roofline

Reading memory took 0.07 a byte, a copy to new pages 0.23, XXH3 0.03, BLAKE3 0.20, and a bfloat16 flop 0.0074.

| Work | Measured | The least | Of which |
|---|--:|--:|---|
| check and add one frame | 0.37 to 0.59 | 0.3 | reading and writing the total |
| squares, peak, and checks of the total and the state | 2.7 to 3.9 | 1.7 | reading 24 bytes |
| code and store the sums | 1.5 to 2.6 | 0.6 | two passes over the total |
| prepare, AdamW | 19 to 28 | 12 | 20 bytes copied, checked twice and digested, and the rule |
| prepare, Muon, 5,632 by 2,048 | 293 to 370 | 265 | 34,400 flops, with half of each symmetric product |
| code a difference, once for all hosts | 6 to 12 | | Huffman's coder has half |

Muon is nine tenths of an owner's time, and its products are within a third of the kernel's own rate. So the rest was left as it is. Stretches of 2, 4, 8 and 16 blocks
made no difference beyond the noise.

One large matrix at a time gives its tiles to all cores, so only one needs scratch. At first its elementwise passes stayed on one thread. Sharing those too gained less than I expected:

| Wall time of a matrix, three runs each | On one thread | Shared |
|---|--:|--:|
| four crowded cores | 164, 147, 136 | 146, 142, 133 |
| four quiet cores, where about 75 is the least | 93, 103, 91 | 96, 110, 85 |

It takes up to 16% more CPU time. I kept it for hosts of eight cores, where those passes would be a third of the wall time, but didn't measure that.

Rebuilds go before updates, since a rebuilt shard still has its own update to come. A full save's next file waits while the host has an increment to upload.

## A total is checked by its sum

A total waits for minutes, and changes with each frame. Hashing it before and after each add would about double the cost of a frame. The sum of its values modulo 2^32
is linear, so each frame brings its own, and the owner checks the total only after each use, for 0.2. That also covers the coder and the adds. Two flips that cancel pass it.

## A hand-over brings the unsaved states

| If the donor has yet to write its part of a full save | Why not, or why |
|---|---|
| The heir rebuilds that step from the chain, as after a loss | It would redo Muon for the whole chain at every notice during a save. |
| The donor goes on writing | A leaver is let go once its heirs are settled, so the heir would have to guess how long to wait. |
| **Chosen:** the donor sends that state too | The hand-over has twice the bytes, but only during a save. |

An heir takes no frame while it awaits its donor. It could not subtract one that the donor's total also has.

## The save of step 0 is no checkpoint

I first meant to keep it as an interim checkpoint, and hide it from users. But well over a hundred lines read the log's checkpoints. And a run that was rewound to its start and given another seed would have
resumed from the old initial state. So the log's state has it only among the files that increments need. Retention, voids, amendments and every command then work unchanged.

## An heir that misses the hash

Its files were intact, so it or an earlier owner computed an update wrongly. At first that was an ordinary error of the heir's. A wrong owner's steps were then still voided, but only in
generation 10, after sound files had been called damaged and the sound heir had been left out. With wrong heirs, the job gave up every increment and ended.
The leader now logs a dispute of that step. The first case then trained on in generation 5, and the second voided nothing. Before any spot check has passed, a dispute with no suspect ends the job, as in lockstep.

## Traps found while designing it

- A failed read during a rebuild looks like damage. But a later base lets the leader delete the chain that an heir is reading, so the heir asks the log first.
- A shard of frozen weights could store its own files. But after a start from a checkpoint in lockstep, those would be a second copy, which a sweep might delete before
  its manifest existed. So an owner names the base's frozen files that begin in its shard.
