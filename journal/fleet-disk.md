# A fleet's disks: saved totals, and disks that fail

Figures are measured (M) on four shared Ice Lake vCPUs, simulated (S), or worked out (W). The real 9B fleet ran with all of it but [the last change](#what-the-real-fleet-showed).

## The problem

The 9B job may use 20 GB of disk. A leaf's frames are 5.1 GB, a host computes two or three leaves a step, and two steps are open. As the code stood:

- No host stalled. Frames had 8 GB, and once that was full the newest were given up as soon as their owner had them. So most leaves lacked a part.
- An owner has about nine shards, so an heir needed some of that part, and the whole leaf ran again. A silent loss cost about half a step more than with endless room (S).
- Frames, differences and attention had fixed limits of 8, 4 and 4.3 GB. States need 5 GB on 64 hosts, and 10 after a loss of half (W). They came last, and a state with no room went to memory, where there is none.
- With one working copy, a hung disk stopped the host. Its test had been given two copies.

`/tmp` as a tmpfs was already passed over for `/var/tmp`. A `TMPDIR` that is one makes the host diskless.

## The ways to keep frames

`experiments/spool_policies.py` plays 64 hosts and 128 rows through eight hours of the design's changes, with six seeds. A third of the losses are silent, and once half of the fleet goes.
Frames get only what the disk's rate leaves after states, differences and attention. Each cell is the delivered share in percent (S), give or take up to 1.1. It leaves out coding, Muon and the store, so only differences count.

| Way | 400 MB/s | 125 MB/s | 125 MB/s, kernels three times as fast |
|---|--:|--:|--:|
| no spool | 68.8 | 68.8 | 80.6 |
| 8 GB, the newest dropped, as it was | 74.2 | 71.2 | 80.6 |
| 8 GB of whole leaves only | 76.6 | 70.6 | 80.6 |
| 8 GB, the oldest dropped | 77.8 | 73.1 | 80.6 |
| 12 GB | 78.8 | 73.0 | 80.6 |
| endless room | 83.9 | 73.7 | 80.6 |
| totals saved after each half leaf a host, and the newest dropped | 81.8 | 80.6 | 83.4 |
| **Chosen:** those totals, and the oldest dropped | **85.0** | **81.7** | **83.4** |
| but saved after each leaf | 84.8 | 79.9 | 83.0 |
| but saved after each quarter | 85.1 | 82.8 | 83.8 |
| but with 3 GB | 84.6 | 81.7 | 83.4 |
| but with no spool | 78.0 | 78.0 | 83.4 |

Saved totals beat endless room, since they also keep the lost host's own leaves. With fast kernels a step is short, so a loss costs less. That column flatters every row: states and attention alone would overload that disk, and the model lets them.
To end a pass as soon as its leaf must be redone gained 2.5 points with no spool and 0.4 to 1.4 with one, so at first I didn't build it.

My guess had been that 8 GB would lose 2.5 points to endless room, and that saved totals wouldn't pay. I had counted two leaves a host. But a commit comes a leaf's time after its last claim, and a loss delays it further, so hosts hold three or four.

## Saved totals need no protocol

The plan had senders drop the frames that a saved total holds, which needs messages. But senders can just keep the newest, and hope.

- A sender that has given up frames marks its deliveries as at risk. An owner saves a total after half as many such frames as there are hosts. So a job whose frames fit saves nothing, and nor does one bad disk in a large fleet.
- A shard has two files in `cluster/totals/`, which are overwritten. Nothing lists them, and the leader doesn't know them.
- An heir with no donor reads them before it takes a frame. Its senders then ask what it lacks, as always. A file has the try's id, which a new fleet changes, so none outlives a void, a rewind or a wrong result.
- For 9B that is four saves of 9 GB in a step of 300 s, or 0.12 GB/s for the whole fleet (W). They wait for their host's increments.

Not built: totals on another host's disk, which a loss of half would take too; and senders that add up their own leaves, which needs 11 GB and a decode of every frame.

Four real hosts had 16 leaves of a second each, and one was killed after the 14th had begun. Three runs of each, all with the reference's digests (M):

| | Leaves run again | That step, s |
|---|--:|--:|
| ample disks | 1, 1, 1 | 5.8, 5.8, 6.4 |
| full disks, with saved totals | 1, 1, 2 | 5.7, 5.2, 6.0 |
| full disks, without them | 11, 11, 11 | 9.1, 9.2, 9.2 |

## A small outbox hashed the whole copy for each layer

A frame may leave only once the weights that it read have been hashed again. The 9B host has 153 MB for frames, so a shortage set off a hash of 16.6 GiB about 45 times a leaf (W).
A whole 9B host's process used 201 core-seconds during one backward pass, beside its ranks' 1,092 (M, by `benchmarks.one_host`).

| Option | Why not, or why |
|---|---|
| Send at once, and have owners compare a redone frame with an unvouched one | Codes differ between layouts, so only a linear check could compare them, and totals would need a second state for each term. |
| Guess the reads from the order of frames | A second forward pass reads the first blocks in the midst of backward. |
| Ranks hash what they read | Three more passes over the weights for every job. |
| **Chosen:** ranks count their calls' reads, and the host hashes what was read | It is exact, since the counts come from each call's views. |

A count is odd during a call, so a read that is under way is hashed at each check. A leaf's first and last checks still hash everything. The 9B host process then used 49 core-seconds in the last 179 s of a backward pass of Qwen3.5, where it had used 182 to 201 (M).
A test spoils every parameter outside the calls that are counted for it, and still gets the reference's sums.

A test also found that two large frames in a row made the outbox give up frames before the disk had been asked. A small outbox now writes from its first frame on.

## Who gets the disk

A host tells the leader its free space, and its shape has at most 20 GB. States that fit neither there nor in memory leave it out. The host process works out from each roster what its states can need, and frames give way at once.
The planner doesn't know a disk's rate. It could do little with it, since memory forces all that goes there but frames.

## Disks that fail

Every write and read of a spool now runs on a thread of its own, under one rule for hung and crawling disks: 5 s behind a disk of 10 MB/s is too slow. Even to close a file can hang, so that has a thread too.

`experiments/bad_disks.py` gives three real hosts an ext4 file system each, breaks it, takes four steps, kills a host, and takes four more. One run of each (M). All steps had the reference's digests.

| Processes that lived on, of 6 | States in memory, all disks | States in files, one disk | States in files, all disks |
|---|--:|--:|--:|
| filled | 6 | 6 | 6 |
| shut down, so that every call fails | 6 | 6 | 6 |
| unmounted | 6 | 6 | 6 |
| frozen | 6 | 4, and later 6 | **the job ended**, and later 6 |
| a bit flipped in each sector | 6 | 0 | 0 |

With all disks frozen, each new process waited for its first state's file, until four generations had failed. A state now goes to memory after 5 s, if the machine has a GiB to spare.
A state whose file has changed is [now rebuilt](fleet-store.md#a-state-whose-file-has-changed), but this table wasn't measured again.

## A total's check had no places

An independent check zeroed one sector of a total in a file, and 30 wrong steps were committed. The check was a plain sum, and small signed values often add up to nothing.
Each value now has an odd weight for its row and one for its column. That takes 0.40 ns a value in place of 0.21 (M), or 1% of a 2B leaf. Totals are no longer files, either.

## What the real fleet showed

Three of 32 hosts went silent, and 17 of the 21 leaves under way on other hosts ran again. Later five of 59 did, and 20 of a step's 72 leaves ran again, which delayed its commit by about 350 s (M). There were three causes.

- **Frames had 0.7 GB, for leaves of 4.9.** Every other use was reserved at its peak, while the disk had 4 to 9 of its 20 GB in use. The simulation had given them 3 GB or more.
- **A total was saved too late.** Its owner heard of the risk only after the first frame had gone, and then waited for half a leaf from each host. So senders did hope in vain.
- A pass whose leaf was lost ran on to its end.

Now delivered frames have whatever states and differences aren't using, less a sixteenth of the disk. The host looks ten times a second. That is about 6 GB on 32 hosts, and 1.4 during an update (W).
A frame that no owner has can't give way, so such frames get only the old, sure share. Attention's results keep theirs too: they fill it in every leaf, so frames could hold it only until the next forward pass.

A sender warns an owner of a frame once newer ones fill half of its room, or as it drops one for a slow disk. The owner saves its total unless the last save had that frame. A total gets one save at once, and another for each half a leaf from every host.
For 64 rows on 32 hosts that is at most 50 GB in a step of 600 s, or a fifth of the store's rate (W). The warning needs no answer, since a sender can't wait for one anyway.

A lost pass now stops. To let it go on and end its redo early would save little: an owner's shards lie all through the model, so the redo must get nearly as far as the pass had.

`experiments/leaves_after_a_loss.py` has eight real hosts in the 9B job's proportions, with leaves stretched to 6 s, and kills one at eight drawn moments. One run of each, with the same draws (M):

| | Survivors' leaves run again, at each loss | Mean | Saves of all totals in a step | Seconds for 24 steps |
|---|---|--:|--:|--:|
| before | 6, 3, 3, 6, 0, 0, 0, 0 | 2.2 | 3.7 | 414 |
| only the warnings, and the stop | 3, 1, 2, 4, 0, 3, 0, 3 | 2.0 | 4.4 | 423 |
| **those, and the free disk** | 1, 0, 0, 0, 0, 0, 0, 0 | **0.1** | 2.9 | 406 |

So the room is what pays, and the warnings alone gain nothing. I didn't run the room without them, or the stop by itself. The seconds hardly differ, and the runs shared their cores. One of the losses before was the leader's.

### A host with no room for the difference

Seven idle hosts waited 170 s for a commit, though the older step had no leaf left (M). Such a host is ready for one step only, and it stayed with the older. Now each table names the step whose leaves would go out next, and the host moves there.
The differences' share had also counted totals, which are never files, and had a cap of 4 GB. It is now all that states can never need: 5.4 GB for a host with 278M values (W).

### Two ways past the limit

An independent check found both, in tests with made-up frames.

- A file goes only with its last frame, but the sure share counted only the waiting frames' own bytes. With one frame in ten for a silent owner, a share of 2,000 bytes held 8,000 (M), just when heirs' states need the disk. Whole files count now. Waiting frames get files of their own, so that passes don't stall sooner for it.
- Differences could take all that states leave, while frames kept their sure share of the same room. Now differences get more than 4 GB only where no waiting frame is, and the sure share shrinks by as much.

## What remains

- A delivered frame that an heir has asked for keeps its file until it has arrived, outside the sure share, unless [a state is starved](after-the-real-fleets.md#a-state-on-a-full-disk).
- These hosts had memory to fall back on. A 9B host among 64 has none, so a disk that fills or fails later costs that host.
- A state's file is closed on the host process's loop, which a slow disk holds up.
- No whole 9B host has run with the disk shared in this way.
- No test had a real disk that was slow, nor a real shortage of page cache.
