# A fleet's host process: its outbox, its working copies and its reports

## The problem

In the fleet's step a host streams each leaf's frames to the shards' owners, keeps them in case an owner is lost, and follows the weights
of two open steps. The 9B job has 5.1 GB of frames a leaf, room for one working copy, and at most 20 GB of a disk that may be slow, full or
missing. Figures are measured (M) on a shared Xeon with a load average of 50 to 115 on it, so only CPU times are given, or worked out (W).

## A flipped weight must reach no total

The plan was to hash a copy before a leaf, and again before its result counts. That leaves a hole, since frames stream out during the leaf.
If a backup gives the leaf's result first, or the host is lost before its second hash, the spoilt frames are committed.

| Option | Why not, or why |
|---|---|
| Send at once, and have a commit wait for each sender's hash | A sender that is lost never gives it, so every loss would drop all totals. |
| Hold all frames until the leaf ends | The last leaf's transfer then delays the commit: 5 s for 2B at 0.3 GB/s (W). |
| Hash only the weights that were read since the last hash | The host process would have to guess those from the order of frames. |
| **Chosen:** a frame leaves once a whole hash has passed that began after it was made | At most three hashes for a leaf of the older step, and one for the later step's. |

A flip stays, so a later hash vouches for all earlier reads, and none is needed before a leaf. A hash of the 9B copy takes about 4 core-seconds,
where its leaf takes 1,300 (W). With no disk and the smallest spool, a host hashes whenever that spool fills: 5.1 GB through 0.3 GB is 17 hashes, or 5% (W).

## The disk sets no pace

The review's rule was to reserve spool room before a claim, and to let a host whose disk fails only own shards. But a frame that its owner has is only
insurance. So the outbox gives those up when the disk doesn't keep up, the later step's first, and passes wait only for frames that no owner has yet.
Owners take frames of both open steps, even before they have the state, so that wait always ends and a redo needs no room.

- A leaf stays `coming` after it has given up frames, until a new owner says that it lacks one. A hand-over with its totals therefore costs no pass.
- Frames that wait for a hash go to the disk too. At first only a shortage sent them there, which also set off a hash and dropped delivered frames.
- A file holds 256 MB and goes with its last frame. One file with holes punched would reach ext4's largest size after about 3,000 leaves (W).
- A disk that gave back wrong bytes was at first used on, and its test took 39 s where the others took under 23 (M). Now it is used no more.
- An owner took a wrong checksum for `Diverged`, which ended the fleet and left out the owner for its sender's flip. Now it answers `Later`.

Frames got 8 GB of the disk, and differences 4 GB. [fleet-disk.md](fleet-disk.md) has what came later, and the hashes' real cost.

## Weights are versions and routes

Each shard of each copy is named by its hash, and each fetched difference is an edge that can be applied or undone. One search of a few edges then covers
one copy, two copies, joiners and skipped steps. The second copy takes the first's rows by a memory copy, so it needs one difference a step and not two.
With no room for a difference, a host with one copy is ready only for the older step.

- A commit changes step 2's quanta, and the asker or the owner may hear of it first. A request by step alone then brought the wrong rows, so it names their hash.
- A joiner's whole fetches wait in a queue, and were for a closed step by the time that they left it. Each commit now ends the waiting ones, which are made again.
- Every host asks just after a commit. An owner holds a request for up to 0.5 s, or hosts would poll it over the network for each shard.

## Costs

Three hosts ran a Llama of 42M values in `int8-full`, with 24 leaves of 256 tokens and 538 MB of frames a step. Such short leaves make every fixed cost count.

| Thread | ns for each byte of frames (M) | Of which copies, hashes, ciphers and sockets need (W) |
|---|--:|--:|
| gathers a replica's frames | 0.95 | 0.4 |
| the loop: encrypts, sends, receives and reports | 2.3 | 1.0 |
| checks and adds frames, and sums each total's squares | 2.0 | |
| applies differences, and hashes copies | 1.7 | |
| the agent and the fork server | 0.95 | |

A 9B leaf's passes take 250 ns for each byte of its frames (W), so all of this is about 3% there. The outbox copies no frame. Two fifths of the loop's samples are in
`epoll`, on a virtual machine whose wake-ups are dear. I didn't go further.

- **Reports.** One followed any news within 10 ms, and most news was a total's new leaf, which no step waits for. Those now wait 0.3 s, and the least gap is 20 ms.
  The agent and the fork server went from 2.5 ns a byte, with four layers, to 1.2 with two (M, 8 leaves a step). The two runs differ in their model too.
- **Cycles.** A future's callback named the future, so each payload and each old state waited for Python's cycle collector. With the collector off, 770 MB were garbage
  after three steps. The host process's peak fell from 1.9 to 1.1 GB (M, both with the collector run only after steps 3 and 5). With four layers and the collector on, the peak had been 2.1 to 2.7 GB.

## Wrong guesses

- I took a hung pass to be the leader's business. But a backup takes its leaf, the job goes on, and nobody ever notices. The host also went on claiming a leaf to wait
  behind it. Now a late leaf makes no room, and one that outlasts its step by the watchdog is the host's own trouble.
- The first end-to-end run passed, but had taken the old step, since its config saved no sums. The tests now assert which step each generation took.
