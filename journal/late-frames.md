# Why frames came late, and what the host's main thread costs

**Decision:** frames leave as they are made, and requests have a rank at both ends of a link: differences, then frames by step, then spot checks' pieces. A link wakes its loop about once for each megabyte.
No bit, cipher or check changed. Unless it says otherwise, a **real** figure is from 64 hosts of 8 Zen 4 vCPUs, in steps 4 to 14 of the 2B job, before these changes.

## The problem

Totals were whole 0.6 to 14 s after a step's last leaf had been computed. The host process's main thread took 5.9 core-seconds a step, and a host sent 1.9 to 2.0 GB where lockstep sent 1.6.

## What the real records say

Each frame's times were recorded: when it was made, when it was queued, and when its owner had added it. The last frame came 0.1 to 9.3 s after the last leaf, and 0.7 s in the median.

| Suspect | Finding |
|---|---|
| the check of the working copy | **A frame waited 2.0 s for it in the median, and 8.7 s in the slowest 1%.** Frames were let go at 40%, 80% and the end of a leaf, so the link stood idle and then had a backlog. A check also queued behind every difference that was still to be applied. |
| spot checks | **They caused the two longest waits, of 9.3 and 3.4 s.** All pieces of a leaf go to one judge when that leaf ends, a moment before its last frames. Frames for that host queued behind them. |
| slow senders | With a backlog, the slowest hosts sent 80 to 120 MB/s, where the best two seconds of most had 400. One took 7 s for its last frames. |
| adding, behind an update or the interpreter's lock | No: 218 of 210,000 frames took an owner over 0.3 s. |
| the disk | No: nothing was spooled. |
| a full save | One total was summed 10.7 s late, but its frames were there. A sum needs the commit before it, which the save had held up. |

The spot checks took longest to find. One frame of 1.2 MB needed 15 s, while its sender and its owner both moved other frames at once.
I first blamed a shard's move, but that shard never moved. Then I blamed a collapsed estimate in BBR, but none of 4,595 samples paced under 6 MB/s.
The clue was that the sender's interface carried 150 MB in those seconds, and no frame. A turn's judge is a known number of places on from its giver. In 10 of 11 steps, exactly that distance had the latest frames.

## The simulation

[`experiments/late_frames.py`](experiments/late_frames.py) takes one step's frames and differences through the real `Peers`, `Channel` and `Intake` of 64 hosts, in simulated time.
Links carry 350 MB/s each way, but four have 80 to 190. It has no spot checks, no cost of a core, and no relays of differences. The figures are means of three seeds, in seconds.

| | The usual leaf's last frame, after its end | Totals, after the last leaf | The usual host's last difference, after the last update | The last host's |
|---|--:|--:|--:|--:|
| as it was | 6.1 | 3.0 | 7.7 | 11.2 |
| only a check for every 6% of a leaf | 4.2 | 1.4 | 6.5 | 8.7 |
| only ranks | 5.6 | 3.0 | 3.9 | 5.4 |
| **both** | 3.9 | 1.4 | 3.9 | 5.3 |
| both, and each difference goes to the hosts in a random order | 3.9 | 1.4 | 3.9 | 5.4 |
| both, and 256 MB in flight, not 64 | 3.9 | 1.5 | 5.3 | 6.9 |
| both, and 8 MB for a peer, not 16 | 4.5 | 1.4 | 3.9 | 5.9 |
| both, and an intake of 32 MB, not 96 | 4.4 | 1.9 | 3.9 | 5.1 |
| no slow host, as it was | 0.8 | 0.6 | 2.8 | 3.8 |
| no slow host, with both | 0.0 | 0.0 | 1.8 | 2.2 |

I had expected the limits to matter, and all senders hitting one owner at once. Neither does: senders that meet at an owner fall into line by themselves.
**What is left is the slow host's link.** It must carry 1.9 GB each way, which takes 24 s at 80 MB/s. No order helps with that, so such a host must own less and compute less.

## What was built

- **Ranks.** A sender starts its request of the lowest rank, whatever its peer, and a receiver gives room to the lowest first. Requests of a higher rank don't count against a peer's limit, or two unanswered pieces would still hold up a frame.
- **A large request asks for room before it takes its place on the link.** Its header used to go first, and everything behind it then waited for that owner's intake.
- **Pieces rank with the frames of the third step after their turn.** With a rank of their own behind all frames, a host that always has a backlog would never be checked.
- **A handed state ranks with the next commit's frames.** Ahead of them, an heir's fetches would fill its common limit, and keep its frames from the idle direction of its link. I didn't time that.
- **A check of the working copy goes before the moves** that wait for the same threads.

## The main thread

In real profiles, 35% of its time was at the call that waits for sockets, 25% in sending and receiving, 21% in the cipher, and 3% in reports. It went to sleep 16,000 times a step, since each packet of 60 KB could wake it.
The roofline for 2 GB each way is about 1.4 core-seconds: 1.0 for plain sockets and 0.45 for the cipher ([peers.md](peers.md#what-it-costs)). Nothing is copied around the cipher.
A frame's checksum isn't a repeat of the cipher's tag, since it also covers the time in both hosts' memory. So it stays.

I timed one `Peers` with 63 others, and 2.02 GB each way in the real shards' sizes. The loopback was shaped, with packets of 60 KB, on a shared Zen 5 machine. Each row adds to the one before.

| Two runs each, at 400 MB/s in all, on a crowded machine | Core-seconds | Sleeps |
|---|--:|--:|
| as it was | 4.6, 4.8 | 9,000, 8,300 |
| `SO_RCVLOWAT` for a record, one call for a record's end and the next header, and fewer calls to send | 4.4, 4.1 | 4,300, 4,200 |
| the same for a whole chunk, and the loop's bell rings only while it sleeps | 4.0, 4.0 | 4,500, 4,400 |
| chunks of 1 MiB, with 2 MiB unsent in the kernel | 4.1, 3.6 | 3,100, 3,300 |
| chunks of 2 MiB | 3.9, 3.5 | 2,700, 2,900 |

I kept chunks of 1 MiB, with as much unsent on an asker's link, since an urgent message waits for both. A link for answers keeps 512 KiB, because all of a host's links may have an answer at once.
In three runs each at 600 MB/s, the old code took 2.9, 3.5 and 3.8 core-seconds and slept 12,900 to 16,300 times. The new took 2.8, 3.0 and 3.0, and slept 4,300 to 4,500 times.
So it is still twice its roofline. About a quarter is the interpreter, at about 140 µs for a record with cold caches.

A report's turns of spot checks were worked out anew at every look, which was 2% of the main thread's real time, and 8% of its time under the lock. They are now kept until they change. I didn't time that again.
Shorter scheduler slices gained nothing: beside a process at the ranks' niceness, a thread already got its core within 0.1 ms.

## On real hosts again

62 other hosts of the same kind then ran the job with all of this, and with the other changes of that day. So these are not the gains of the transport alone, and each is from one run.

| | Before | After |
|---|--:|--:|
| seconds from the last leaf to whole totals, in steps 8 to 12 | 0.8, 9.4, 2.0, 0.2, 3.5 | 0.3, 0.1, 0.2, 0.2, 0.8 |
| seconds from a frame's making to its queue: the median; the slowest 1% | 2.0; 8.7 | 0.3; 2.3 |
| from there to its total: 90%; the slowest 1% | 2.3; 6.9 | 1.2; 3.8 |
| the main thread's core-seconds a step; GB sent | 5.9; 1.9 | 3.6; 1.3 |

The last three rows are of steps 4 to 14 before, and 8 to 12 after, whose frames are smaller. For each byte, the main thread gained only about an eighth.
In step 7, soon after a restart, a host with two cores stolen still delivered frames 28 s after the last leaf. The commit before had not come by then either.

## Why a host sent more than in lockstep

| A real host's step | GB |
|---|--:|
| frames of leaves that counted | 1.04 |
| frames of leaves that were done twice | 0.09 |
| differences, increments, pieces and saves | 0.77 |

Most of the gap is in the comparison. A leaf had 1.8 GB in step 4, and 0.5 to 0.8 from step 10 on. The fleet's mean was of steps 4 to 14, and lockstep's of steps 2 to 31.
If frames stay that small, the same leaves give 0.8 GB over lockstep's steps. That and the leaves done twice explain about 0.3 of the 0.4 GB.
An owner could refuse a frame that it has before the payload comes. I didn't build that, since it would save a twentieth of the bytes at most.

## Thousands of shards

Two hosts of one rank took four steps of a tiny Llama with 266 layers, which has 2,400 shards. These are single runs on four shared cores, whose speed varies by a fifth, and all had the same digests.

| Core-seconds of one host process | In all | Full garbage collections |
|---|--:|--:|
| before | 82 | 14.6, in 41 of them |
| **the model's size is added up once, and a full collection waits for 37 partial ones, not 10** | 74 | 4.5, in 12 |
| the same, with 75 | 58 | 2.1, in 6 |

The number is one for every 64 shards, which leaves the 9B job's collections, and so its memory, as they were. Two hosts are the worst case, since each owns 1,200 shards.
**A step still takes about 15 s, or 6 ms for each shard.** The rest of the profile is flat: futures, changes of thread, and a file for each shard. The cure is fewer shards, by putting small parameters together, and that would change the stored files.
My first count of bytes by rank added up a peer's requests at each start. That took a third of the main thread in this job, and is now a sum for each rank.
