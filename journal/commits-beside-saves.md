# Commits beside full saves, and the way back from a large loss

On 64 real hosts the 2B job's commit took 1.7 to 4 s as a rule, and 12 to 26 s beside a full save. The silent loss of half of them, with the leader, took 137 s to the next commit.
The store was one MinIO on 16 machines of 2 vCPUs. Figures are from real hosts (R), from one machine (M), from the protocol's simulator (S), or worked out (W).

## What a commit asks of the store

This is the leader's commit of step 10, with no save under way (R). It made about 35 requests in series.

| Part | Requests in series | Seconds |
|---|--:|--:|
| the step's record | 8 | 0.35 |
| the description, the mark and the manifest | 11 | 0.8 |
| **the check of the chain:** ten manifests, eleven listings of about 5,500 files, and some blocks | 7 | **2.3** |
| the increment's entry, and the deletion of the mark | 11 | 0.55 |

I had guessed that the small writes were the cost, and meant to trim them. But MinIO lists a file in 0.3 ms, so the check was most of the commit, and it grows with the chain.
Each entry's eight requests guard against a loss of power or a restore, and two of them at most could go. That is 0.3 s in all, so I left them.

## Beside a full save

Every host keeps one upload of 16 MiB open, so 64 hosts have two seconds of the store's work queued at all times. Each of the commit's requests waits behind that, on every server that it touches.

[`experiments/commit_beside_a_save.py`](experiments/commit_beside_a_save.py) makes the real commit, with the real numbers of files, on a MinIO of eight servers that share three crowded cores (M). Each row has three commits.

| Other uploads | The commit, s | The uploads, MB/s |
|---|--:|--:|
| none | 1.6, 1.9, 3.1 | |
| 64, as before | 46, 62, 53 | 292 |
| 16, as if the leader gave hosts turns | 8.0, 12.6, 9.3 | 291 |
| 64, of which none begins during the commit | 2.1, 5.8, 4.0 | 265 |
| **chosen:** the same, from 2.5 s before it | 1.6, 3.1, 2.0 | 255 |

Turns cost the save nothing, but a commit is still five times slower, and their right number depends on the store. To stand back needs no such number, and costs the save about an eighth here.
A connection of the commit's own wouldn't help, since the queue is inside the store.

So the leader's table now says that saves wait:

- while any owner is still uploading the decided step's sums. Beside a save those took 7 s, where 4 is usual (R).
- from when half of the owners are done with a step until its commit. The last owner comes 2.6 to 4 s after the middle one (R), and the open uploads end meanwhile.
- while an heir reads the store.

To wait from the decision on would be simpler. But on 12 hosts the update is half of a step, so saves would take twice as long, and every rebuild would have a longer chain.

No save waits while a stop or a step is waiting for it. In case that rule misses some reason, a wait also ends 5 s after the last owner is done.
At first I relied on those 5 s alone. A model tester then showed that a stop's save made way for a commit that never came, which would use up a third of a notice of 30 s.

## The check of the chain

The leader now makes it while the last owners update, and the commit lists only its own folder. A file can be lost during any check, so an early one counts for three times its own length. If the manifest isn't written by then, the commit checks again.
On a quick store that would nearly always happen, so the leader checks early only if its last check took half a second.

To check once a step in the background would be simpler, and would also work in lockstep. But a whole step could then be committed on a file that was lost before it began.

## On real hosts afterwards

With these changes, 62 hosts went on from step 4 (R). From the record to the increment's entry, steps 5 to 12 took 0.8 to 3.6 s, with a median of 1.6. Before, steps 5 to 12 took 2.2 to 4.4 s, with a median of 3.0.
Step 5 was committed beside a full save, in 2.5 s, where such a commit had taken 22.5. That is one commit each. The save took 104 s, where the initial one had taken 90.

## The store's limit

An increment of this job has 1.7 to 3.1 GB, and the store takes 0.5 GB/s (R). So steps of 12 s need a third to a half of the store by themselves, and a full save of 33 GB then takes about eleven steps (W).
Saves follow each other without a gap, and a loss finds a chain of 11 to 22 steps. No pacing changes that.

## The loss of half

| Phase | Before, s | Now, s | The limit, s |
|---|--:|--:|--:|
| the silence, which is about a leaf's time, and at most the time-out | 13 to 15 (W) | the same | 3, if false alarms were free |
| from there to a generation, if most hosts are gone | 28 (R, by difference) | 10 (S) | 3 |
| the same, if at most half are | 3 (W) | the same | 3 |
| reading 16.5 GB of the base, and 1.2 GB for each of k steps | | | 30 + 2.2 k (W) |
| the last Muon, the step's own update on twice the shards, and the commit | | | 16 (W) |

**Giving way.** A leader that has lost most of its hosts may be on the small side of a cut. So it waited 5 s, released the lease, and its side held back for over 15 s. The next leader then waited 5 s more.
But hosts that are alive take a released lease within a few requests. So a hold now ends once the same released lease has been read six times, and for a third of a time-out. A fleet's leader waits only 2 s for absent hosts, as it does when few are absent.

| Seconds to the next commit, when most of seven hosts vanish (S) | Before | After |
|---|--:|--:|
| the fleet's step, with the leader | 33.3 | 14.9 |
| the fleet's step, without it | 26.1 | 11.9 |
| lockstep, with the leader | 44.7 | 31.6 |
| lockstep, without it | 37.4 | 26.3 |

I first built another way, in which hosts that get no answer leave a note in the store, and a leader that finds none keeps its lease. It would have saved 3 s more.
It failed on a cut that drops only the answers: those hosts hear the leader until they are dropped, so they leave no note in time, and the smaller side went on. It also needed a new file and two new requests.

**The rebuild is bound by the store's bytes.** [`experiments/rebuild_reads.py`](experiments/rebuild_reads.py) ran an heir of 42M values through 13 steps, with a 32nd of the store's rate, 1.2 bytes a sum and 80 ns of Muon a value. The bytes alone take 75.1 s.

| Change | Seconds |
|---|--:|
| none | 82.0 |
| all manifests and decisions are read first | 82.2 |
| four times as many sums are read ahead | 82.9 |
| a base's files don't wait for sums | 82.5 |
| the smallest shards go first | 83.2 |

So I changed nothing there. **Expect about 70 + 2.2 k seconds, which is under 90 only for a chain of up to nine steps.** The goal of 60 s needs a faster store, or fewer bytes.

Half of a base's 16 bytes a value are the weights that the next two steps read, which a rebuild overwrites unread. A base without them would be written in half the time, so chains would be half as long, and the reads would take about 30 s in place of 60 (W).
But it would be no checkpoint by itself, and every reader of chains would have to know that. It was not built.

**Afterwards the loss of half, with the leader, took 115 s to the increment's entry, with a chain of ten steps (R, one run). So the 90 s are missed.** I had expected 92.
The generation came after 23 s, where it had been 43. Half of the heirs had rebuilt by 64 s and nine in ten by 71, but the last took until 109 s. Other tenants had 1.5 of its cores.
The other hosts' totals were whole only at 92 s, since the lost leaves were given out again late, at a median of 51 s and up to 78 s. So the tails now stand in the way, more than the store: one slow heir, and leaves that wait for the rebuilds.

The same job was also timed through a restart of all hosts, in which 44 owners rebuilt every shard through four steps. They read 44 GB in 68 s, which is 0.65 GB/s (R).
That restart took 199 s to its first commit: 50 until the generation ([a bug](bugs/hosts_queue_at_an_amendments_files.md) took much of that), 68 for the rebuild, 26 for the weights, 37 for the leaves and their frames, and 16 for the update and the commit.
Weights are fetched only once every shard is rebuilt, so up to 26 s could be hidden. And small writes still queue behind the rebuild's reads: three entries for joiners took 7 to 14 s each. Neither was changed.

## Starts, and changes of a small fleet

Nothing was changed for these. Seconds are from the run's first entry (R).

| | The fleet's step | Why |
|---|--:|---|
| a host's launch | −29 | It takes 13 s to be admitted, of which 4 are the store's probe. The rest is the wait for the last host. |
| half of the hosts, and all, have the weights | 24, 43 | One copy needs 13 s of a link. |
| step 1 is prepared | 91 | two tries |
| the initial save is committed, and then step 1 | 97, 99 | The store needs 66 s, and 6 for the increment. |
| step 2 is committed | 176 | two tries, of which the first can't begin before step 1's update |

So the initial save cost 6 s, once in a run, and the tries cost the rest.
In lockstep with saved sums, step 2's update waits for the base, which cost 89 s, also once. Without saved sums, a leader's first two saves come at once, to time them. They cost about 53 s, once for each leader.

On 9 to 15 hosts, calm steps delivered 43.6% and the hour 38.5%, until its store filled ([real-fleets-of-0.7.0.md](real-fleets-of-0.7.0.md#the-hour)). So changes cost five points, and even free ones would miss 48%.
A joiner's time is its admission and its link, and a silent loss's is [Muon's](fleet-cpu.md#a-silent-loss). Both are within about twice their limits, so that fleet gains only from a shorter calm step.
