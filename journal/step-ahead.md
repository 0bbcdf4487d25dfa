# Beginning a step on prepared weights

## The problem

With the delay, a step's chain is two steps long: weights, leaves, totals, the update, and the commit that opens the step after next.
On 64 real hosts of the 2B job, the commit and the weights were 8 s of its 41. In a second run, on slower hosts, these were the seconds after the last owner had prepared, in steps 4 to 12:

| | Median of the steps | Their range |
|---|--:|--:|
| the usual owner had prepared | -4.1 | -5.2 to -3.4 |
| hosts heard of the commit | 3.6 | 2.8 to 5.4 |
| half of the hosts had the weights | 4.4 | 3.1 to 8.2 |
| the last had them | 7.4 | 6.2 to 10.4 |
| from a host's weights to its claim | 0.07 | 0.03 to 0.23, without a tenth at each end |

The limit is one shard's difference over a few links, or about half a second. No data flows from the commit to the next leaf.

## The step ahead

A try is named by the hashes of the weights that it reads, and a prepared shard already has the hash that its commit would name. So once all shards are prepared, the leader can name the very try that the commit will open.
If the commit has other hashes, it opens another try, and nothing of the first can be added to it. That needed no new check. [The notes beside the code](../src/samebits/fleet/README.md#the-step-ahead) have the rules.

| Question | Chosen | Instead of |
|---|---|---|
| Where do its frames wait? | On their hosts. A leaf's first frames come after a third of its time, which is longer than a usual commit. | a third total on each owner, which the 9B job has no memory for |
| Which copy does it read? | That of the step which is being committed, whose leaves are all in. A host with one copy does what it did at the commit, only sooner. | a third copy |
| What if an owner is lost in between? | Its own leaf must be computed again, so the step ahead is called off. | keeping it. Its frames can't leave, so they could fill an outbox that the lost leaf needs, for good. |
| What if the leader is lost? | The next one adopts the try, but holds its frames back until it has the committed hashes. | opening it at once. A host with an old table may name a lost owner's wrong weights. |
| When does a beaten leaf end? | When the step ahead is named. | at the decision. Two results are a free check ([calm-step.md](calm-step.md#what-i-didnt-build)). |

**Authors.** A host that has gone is now named for three steps. No frame of the third can have left it, but the leader may have its leaf's loss. The log's entries state their authors, and no reader knows the number, so stored logs keep their meaning.
It costs a bar one more step to recheck. A spot check that lapses likewise counts one step further.

**Differences are applied as they come.** A step's copy is free from its decision on, so only the last owner's shards are left when the step ahead is named. With two copies they then need no room in the spool.
The price is paid if an owner is lost after it has sent a difference, and before the commit. Hosts then have that shard's older weights only from its heir, so the lost leaf is computed after the rebuild, and not beside it.

### What it gains by itself

These are four real hosts of a tiny job, whose leaves sleep for 2 s and whose two log entries for 0.5 s each ([experiments/step_ahead.py](experiments/step_ahead.py)). Digests were equal.

| Seconds a step, in three runs side by side | Before | With the step ahead | The limit |
|---|--:|--:|--:|
| without the delay | 3.38, 3.24, 3.26 | 2.37, 2.18, 2.19 | 2.0 |
| with it | 1.72, 1.72, 1.81 | 1.47, 1.47, 1.56 | 1.0, which the log's entries take too |

Without the delay the whole commit is gone from the step. With it, the log alone takes as long as this job's limit, which is far from so in a real job.
In a trace of such a run, hosts claimed their leaves 0.1 s after the last shard was prepared.
My first runs gave only 3.7 to 3.9 s against 4.2, since sleeping leaves got backups, which can't be ended. The script now turns those off.

## The last owner's link

I had expected the commit to be the whole wait. The records say otherwise: in most steps the last owner was one of three hosts with 2.4 to 3.9 of 8 cores stolen, and its last shard was one of the largest.
It sent that difference to 63 hosts, about 500 MB, over a tunnel on those same cores. So the step ahead alone would have gained about a second.

Now each owner tells all hosts once its own differences have left. After half have said so, the others send four copies, and that half passes them on in a tree. No more bytes are sent in all.
A host that fetches what is on its way gets its answer only afterwards, so nothing crosses the slow link twice.

I ran the real class on modelled links, with the real times at which each of the 277 shards was prepared in those nine steps. A link carries 0.3 GB/s times the square of the part of its cores that is left, and a hop takes 0.08 s more.
The model has no limit on what a host receives, and no frames. **No real fleet has run these rules one by one.**

| Seconds from the last update until hosts have all weights, mean of the steps | Half | 90% | The last |
|---|--:|--:|--:|
| really, with the commit | 5.0 | 5.8 | 7.7 |
| each owner sends to all | 3.6 | 5.6 | 6.2 |
| the same, if five more hosts send only 75 MB/s | 5.9 | 7.1 | 7.6 |
| **a tree once half have sent theirs** | **0.5** | **0.7** | **0.7** |
| the same, with those five | 0.5 | 0.6 | 0.7 |
| a tree once 20 of 64 have sent theirs | 0.5 | 0.7 | 0.7 |

These did worse:

| Rule | Half | 90% | The last | Why |
|---|--:|--:|--:|---|
| The leader names the first 32 owners that have prepared. | 1.7 | 2.6 | 2.8 | Their links are still busy with their own. |
| It names the first 20. | 5.8 | 7.0 | 7.3 | Then they send for 44 others too. |
| An owner's last differences say that it is done, and all send in the roster's order. | 2.0 | 3.6 | 3.9 | The last host of the roster hears of the others last. |
| The same in random order | 0.5 | 0.6 | 0.7 | A host with an early update and a slow link looks quick to the few that it reaches first. A test has that scene. |
| The same with two branches, or eight | 0.6 | 0.7, 0.8 | 0.8, 0.9 | |

### On real hosts

A later run on 64 hosts had the step ahead and the tree, with other changes. An unrelated bug ended it in step 5, so there are only three steps to show, in seconds after the last update:

| Step | Hosts heard of the step ahead | Half had its weights | 90% | The last | They heard of the commit |
|--:|--:|--:|--:|--:|--:|
| 2 | 0.1 | 1.2 | 1.3 | 1.4 | 1.9 |
| 3 | 0.1 | 0.5 | 1.0 | 1.4 | 2.5 |
| 4 | 0.1 | 2.2 | 2.8 | 3.3 | 1.9 |

So the last host had its weights after 1.4 to 3.3 s, where it had taken 6.2 to 10.4. **That is two to five times the model's 0.7 s.** In steps 2 and 4 the last owner had about three cores stolen, and the model leaves out the time that it takes to code its difference. I didn't time that apart.
After step 1, hosts still waited 12 to 22 s for weights. That step changes the next one's quanta, and has no step ahead.

## Frames waited for their check

A frame leaves only once the weights that it read have been hashed again. That was done after each 40% of a leaf's values, and the last check hashed all 4 GB once more. On real hosts a frame waited a median of 2 s.
Now only a parcel's first check hashes everything, and one follows each 6%. A leaf's checks thus hash about two copies' worth in place of 2.4. The last may end before an earlier one, so frames wait for both. I haven't timed this by itself.

## What went wrong on the way

- **Spot checks fell on the wrong leaves.** Without the delay, a round of checks used to begin with a step's first parcel. It now begins amid the last ones, which have one leaf and add to no sum. A host that erred only in adding had ten wrong steps cleared in a test.
  A host now draws once for each try how many leaves of a parcel give no pieces.
- **A joiner could stay without shards.** It got them at a commit if it was ready for some step. Without the delay it may now be ready for none just then, so the table remembers that it has been.

## What I didn't build

**The next decision and update before the commit.** An owner could sum step t + 1 against the prepared state of step t, and even prepare on it. That applies nothing, so the fourth promise would allow it, but it needs a third state in memory.
It gains only when a step's totals are whole before the last commit, and such waits push the two chains apart by themselves. A step is prepared at max(P(t − 2) + leaves, P(t − 1) + commit) + update. With random times for both:

| Leaves, update, s | Seconds a step with a commit of 5 s | 3.5 s | 1.7 s | none |
|---|--:|--:|--:|--:|
| 38 ± 4, 6.7 (the slower hosts) | 22.65 | 22.63 | 22.60 | 22.58 |
| 24 ± 4, 4.8 (the quicker ones) | 14.92 | 14.84 | 14.77 | 14.72 |
| 18 ± 2, 3 | 10.75 | 10.68 | 10.64 | 10.62 |

That is about 1%. Without the delay a commit is hidden behind the next step's leaves anyway.

**Claims before the weights.** They would save the 0.07 s above, and could tie a leaf to a host with a slow link.

**A tree for hosts with one working copy.** With the delay they send no early differences, and fetch each from its owner once the step ahead is named.
