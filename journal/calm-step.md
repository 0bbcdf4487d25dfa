# The calm step on hosts that other tenants slow down

## The problem

On real hosts the 2B fleet delivered 44%, and its calm steps 50% ([real-2b-fleet.md](real-2b-fleet.md)). That page lists five causes. This one has what I measured in the same run's records, the rules that I tried, and those that stay.
**No real fleet has run with them.** The gains below are simulated, and add up to one or two points. So they don't reach the goal of 60%.

## What the real records say

| Measured in runs 2 and 3 | |
|---|---|
| stolen time, in spans of 10 s | a mean of 9%, a median of 3%, and 38 to 44% in the worst twentieth |
| how long it lasts | its correlation is 0.8 after 10 s, 0.5 after 50 s, and 0.3 after 200 s |
| an update with nothing stolen | 1.45 s for each TFLOP of Muon, on 5.5 to 6.5 cores |
| with 1, 2.3 and 4.2 cores stolen | 2.2, 3.2 and 5.4 s |
| the usual owner's update; the slowest one's | 11 to 20 s; 16 to 42 s |
| what an owner's core-second adds to a leaf, by least squares over 591 and 723 leaves | 0.152 s beside the passes, and 0.187 s if they pause. The least is 0.125. |
| from the last update to the commit | 2 to 5 s, and up to 16 s while a full save fills the store |

So half of a host's slowness can't be foreseen from its last step, and the pause buys a shorter update with a fifth more of the host's time.
The cores also set a ceiling. With no idle core and no beaten leaf, those calm steps would give about 61%. Any more must come from cheaper products.

## The simulation

`python -m benchmarks.simulated` drives the real table with the real model's shards. Its hosts only take time, at the rates above, with stolen time drawn to match. A run of 24 minutes takes about 12 s of one core.

| Share | Real | Simulated, with the same rules |
|---|--:|--:|
| calm, 9 hosts | about 60% | 59% |
| calm, 13 hosts | 49% | 55 to 57% |
| through changes | 44% | 54%, on other plans |

My first version gave 59% on 13 hosts. I then raised the commit's time to the measured 3 s and the frames' lag to 1.5 s, and had updates lose 1.4 times the stolen time, as the records suggest. **It is still six to eight points too kind to the larger fleet, and ten through changes.**
The real 13 hosts had just been joined by four, whose loads were still growing. The simulation also lacks slow commits, the CPU time of hand-overs and saves, spot checks, and the leader's loss. Use it to compare rules.

## Each rule by itself

These are 24 rows on 13 calm hosts, with seeds 0 to 4, where the old rules give 54.7%. Seeds differ by five points, but each has the same stolen time under every rule. Differences under half a point are noise.
An **oracle** knew each leaf's true remaining time, or each host's true speed.

| Rule | Share | Kept |
|---|--:|---|
| loads count the update's work | 54.8 | yes, for the next row |
| and a pace that goes halfway to each step's | 55.5 | **yes** |
| and hosts give shards from 1.05 times the mean, not 1.15 | 55.9 | no: on ten seeds it gave 56.9 against 57.2, and moved 4.7% of the state a step against 2.6% |
| a beaten leaf ends at the decision | 54.5 | no, see below |
| it ends once every total has it | 54.9 | no |
| and the later step's leaves get backups at 1.5 usual times | 54.9 | no |
| or an idle host backs up the leaf with most time left (oracle) | 55.8 | **yes,** from reported progress |
| and such a backup goes before new leaves | 55.6 | no |
| slow hosts take none of a step's last leaves (oracle, and beaten leaves end) | 55.7 | no: by their paces it lost half a point |
| passes never pause | 52.2 | no |
| they pause once few leaves are left | 54.7 | **yes:** on 9 hosts it gave 59.4 against 58.3 |
| a commit takes 1 s, not 3 | 55.0 | not built |
| a host that is done orthogonalizes a slower one's matrices (oracle, and beaten leaves end) | 57.7 | not built, see below |

I had expected the loads' work to matter most. It does nothing by itself, since the slowest owner is nearly always a robbed one, and not a loaded one.
A backup chosen by a leaf's age and its host's last time gave 55.6 where progress gave 57.5, both on top of the paces. A paused leaf spoils both of those times.

## The rules that stay

**Loads.** A shard's work is Muon's operations, and 11,000 for each value. A host's load is the larger of its parts of the work and of the values. By work alone, a host of the 9B job could get several times its memory's worth of embeddings.
Shards that overload no heir move first, or an heir would give others away a step later.

**Paces.** The old rule compared seconds and ignored a small load, so a slow host with few shards looked sound and got them back. A pace is now work over seconds, against the usual owner's.
A twentieth of a step's passes is added to both times, so the 9B job hardly moves a shard for an update that its step hides.
That first made the 9B job worse. On 32 simulated hosts through changes, slow hosts now kept their shards, and 11 were left out as far slower in two runs, where the old rules left out 3. The shares were 73.8% and 61.3%, against 74.2% and 63.2%.
An owner may now also be late by a quarter of a step's passes, which costs less than its rebuild. Then none was left out, and the shares were 73.8% and 73.4%. The 2B figures below are from before that change.

**Backups.** A host reports what part of a leaf's frames it has made. The leader takes the forward pass for a third of the time, and expects the rest at the pace so far.
A host with nothing else to do backs up the leaf with most time left, of either step, if that is over 1.2 times a quick leaf's. With 1.6 the share was the same.
A paused leaf that is nearly done thus gets none, and one at a third of the usual speed gets one within a leaf's time. Parcels, held-out leaves and late frames keep the rule by age.
On 32 real hosts of the 9B job, hosts with no time yet were taken for the fastest. They now count as usual ones, and a leaf's age counts as its host's time once it is longer.

**The pause.** The table says whether each host has unclaimed passes for half of an update. Until that ends, passes go on beside updates and rebuilds.

## All three together

These are six new seeds, 10 to 15.

| Fleet | Old rules | New | The longest step, s | Seeds that got worse |
|---|--:|--:|--:|--:|
| 9 calm hosts | 59.4% | 61.3% | 96, 89 | 1 |
| 13 calm hosts | 56.7% | 57.3% | 73, 71 | 3 |
| 16 at most, with a change every four minutes | 53.9% | 55.0% | 98, 96 | 2 |
| 12, of which 3 go silent | 57.6% | 58.0% | 153, 131 | 1 |

That is less than on the seeds that chose the rules. The worst seed of each calm or changing fleet gains two to four points, and the best ones lose one or two.

## A slow owner's differences

On 64 real hosts of the 9B job, all hosts had the next weights 40 to 56 s after a commit, and within 3 s of each other. A host with one working copy fetches each difference from its owner, who thus sends it 63 times.
The records show most owners done after about 25 s, at 300 to 450 MB/s. Those with three to five cores stolen sent 50 to 190 MB/s, and everybody waited for them.
Now a host that has waited 3 s also asks others, which have often got that difference by then. It doesn't while over a quarter of the hosts are late to it, since its own link is then the cause. **I haven't timed this.** It can't beat the quick owners' time by much.

## What I didn't build

- **Ending a beaten leaf.** I built it, and it gained 0.4 points on top of the other rules. But a test then committed a wrong leaf, whose backup had been ended before it could differ. Two results are a free check, so I took it out.
- **Muon before the decision.** The direction has the clipping factor, so it needs every shard's squares. To guess that no clipping comes would gain little, since totals become whole within a second or two of each other, with the last leaf.
  Nor can Muon leave the chain: step t + 2 reads its result, and the digest has it. Only the 3 s of the log could, against the fourth promise.
- **Lending matrices to hosts that are done.** This is the largest gain left: 1.8 points on top of the paces and backups, and 2.5 with the pause's rule. A direction has 2 bytes a value, so it travels in a third of the time that it takes.
  It would also let joiners share a rebuild. But a wrong host could then spoil a shard that it doesn't own, which disputes and spot checks would have to learn.
- **The update's idle cores.** On five quiet cores it used 4.8 with bfloat16 products and 4.2 with `int8-max`, where real hosts had 5.5 to 6.5 of 8. So I couldn't reproduce their loss here.

## A silent loss

Detection took 3 s in the real run, so it isn't the cost. Heirs read the base and repeat Muon for each increment, as [fleet-cpu.md](fleet-cpu.md#a-silent-loss) works out, and nothing here changes that.
Their passes now go on meanwhile, but the open steps have only so many leaves. **The goal of 20 s is still missed.** It needs cheaper products, or a store that can take a base every four steps.

## A joiner

| The real joiners' seconds | |
|---|--:|
| Python's start and the job's trace | about 6 |
| until it is in the log, with idle cores and under 0.3 MB sent | about 17 |
| all weights, 3.9 GB, where the link allows 13 s | 13 to 31 |
| waiting for an unclaimed leaf | 0 to 41, and mostly under 3 |

The second row is probably small requests to a busy store, one after another: the probe, the log, the secret, the keys, the lease and the leader's entry. I didn't time them apart, and changed none.
