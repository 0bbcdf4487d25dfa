# Who computes and who owns, on uneven hosts

## The problem

The brief's job has 63 rows on 64 hosts. A step took 20.3 s on Zen 5 and 27.3 s on Zen 4 ([where-the-time-goes.md](where-the-time-goes.md)). From the usual leaf's end to whole totals was 15 and 20 s, and the update added 4.8 and 6.9.
**Each rule's gain on this page is simulated.** [One short real run](#on-real-hosts) had them, together with many other changes.

## What the Zen 4 run's records say

These are steps 4 to 14, with 781 leaves.

| | |
|---|---|
| who got a step's last leaves | Mostly the slowest hosts, since they became free last. They began at 12 to 20 s, and needed 25 s or more where the usual leaf took 17. In 8 of 11 steps the last leaf was a backup. |
| a leaf's seconds with 0.2, 0.8, 1.9, 2.8 and 3.9 cores stolen | 18, 22, 26, 30 and 42 |
| slow hosts with nothing stolen | Three took about 25 s or more for most steps. So stolen time alone doesn't find slow hosts. |
| the stolen part of a host's busy time | a median of 3%, 23% in the worst tenth and 44% in the worst twentieth. Its correlation is 0.85 after 4 s, 0.62 after 12, and still 0.53 after 200. |
| what foretells a leaf's time | Its logarithm has a deviation of 0.22. The solo time leaves 0.20 of that, recent stolen time 0.19, and the host's last leaf 0.155. The three together leave 0.147. |
| from a leaf's end until all but seven of its frames are in | a median of 0.5 s, and 7 to 16 s in the worst hundredth. The same few senders were late, and only while a leaf had over 1 GB. From step 10 it had 0.5 to 0.8 GB. |
| the last update | 5.7 to 8 s against the usual 2.5. It was nearly always that of a host with about four cores stolen, which owned one large matrix. |

## The simulation

`python -m benchmarks.simulated` had said 51% for a job with 38%. Its frames all came after 1.5 s, and an owner's work other than the update cost the passes a fixed 5%.
Now a host has a link, and its passes get the cores that transfers, sums, weights and updates leave. Its speed, its stolen time and its link each drift by themselves, with the spreads above.

| Seconds, with the old rules | Zen 5, real | Simulated | Zen 4, real | Simulated |
|---|--:|--:|--:|--:|
| a step | 20.3 | 20.7 | 27.3 | 26.2 |
| the usual leaf has its result | 16.6 | 14.6 | 24.8 | 22.3 |
| the last leaf has | 25.8 | 25.2 | 42.2 | 38.8 |
| totals are whole | 31.4 | 31.3 | 45.2 | 41.0 |
| the last update is prepared | 36.2 | 36.3 | 52.1 | 48.0 |

Real phases count from the log's entry, and simulated ones from when hosts hear of it, which on Zen 4 was 3 to 5 s later. I fitted the model to these two runs, so the table is no test of it.
The fit had commits of 5 s, and a slow owner's differences were passed on after 3 s. The file now has 3 s and 1 s, which are my guesses for the faster commit and relay. It has none of the later savings of CPU time.

**It is still too kind to small fleets.** It gave 51% for 24 rows on 13 calm hosts, where real ones had 44%, with far slower updates. It gives the 9B job 84% for a real 60%, since it has no recomputation. Use it to compare rules.

## The limit

With two open steps, a step is half of the chain from one step's weights to those of the second after it. With about as many leaves as hosts, each host that is too slow makes a quick one compute two leaves in a row.
So the chain is the weights, **two quick leaves**, the last frames and the update: about 3 + 21 + 2 + 5 s. No rule here shortens those two leaves, and hosts still idle for a quarter of their time.
Equal hosts with nothing stolen gave 13 s in my first model, and were 97% busy. With 24 rows on 13 hosts they are 95 to 99% busy under every rule, so only less work can help there.

## Each rule by itself

I tried these on a throwaway copy of the model in NumPy, which is about ten times as quick as the real table. Each row is a mean of 8 to 16 seeds of 63 rows on 64 Zen 5 hosts. I changed the model as records came, so compare only within a row. Differences under 0.15 s are noise.

| Rule | A step's seconds, without and with it | Kept |
|---|--:|---|
| a leaf goes to the host that would finish it first, busy or not | 18.5, 17.9 | **yes** |
| a backup goes before the later step's leaves | 17.9, 17.2 | **yes,** once the fleet would run out of those |
| both, once a few senders' links are slow | 19.6, 19.5 | |
| a host's time includes the lag of its frames | 19.1, 18.2, and with half-size frames 16.8, 16.4 | **yes** |
| an old time is forgotten | 17.5, 17.2 | **yes:** 2 to 12 leaves' times were equally good |
| a host whose leaves are slow owns less | 15.8, 15.5, and on Zen 4 22.6, 22.3 | **yes** |
| paces follow updates more closely, with less allowed for noise | 15.8, 15.8 | no |
| owners by each host's true speed | 15.7, 15.3 | no: this is the most that owners can give |
| leaves by each host's true speed | 16.7, 16.65 | no, so hosts needn't report stolen time |
| hosts report their progress in the forward pass too | 16.7, 16.9 | no: more backups, and no sooner end |
| a beaten leaf ends at once | 18.85, 18.4 under the old rules, and 16.7, 16.7 under the new | no: two results are a free check |
| no backups | 18.85, 19.7 | no |
| passes never pause for an update | 15.8, 15.9 | no |
| they always do, or only on the last owners | 15.8, 15.7 to 15.95 | no |
| they pause only while Muon's products run, and not for a matrix's work on one core | 15.8, 15.6, and on Zen 4 22.8, 22.2 | not part of this change |

I had expected ownership to matter as much as leaves, since the last update is so plainly a robbed host's. But its matrix goes to a quick host, whose two leaves are then later, and that takes back most of the gain.
For that reason I didn't try to give the large matrices to hosts without a leaf: those are the robbed ones. Nor did I change the order of leaves or of updates. Leaves are alike, and the largest shards already go first.

## The rules that stay

**Leaves.** The leader works out when all of a step's unclaimed leaves would be done, if each went to the host that would finish it first. A free host gets one only if it would finish within half a second of that. Otherwise it may take a leaf of the later step.
Nobody waits long for a host that hangs, since its expected time grows with its leaf's age. A host's time is halfway between its last leaf and its mean, plus what its frames lag more than usual.
By the last leaf alone, a job with uneven rows and no delay lost 1.5%, since hosts with a short row seemed quick. Lockstep's `layout/dispatch.py` has the same idea, but answers each claim once and for all, so the two share no code.

**Backups.** The same test decides them: a host gets one if it needs less than the leaf has left. That replaces the fixed 1.2 times a quick leaf.
A leaf used to be late by its age alone, so a slow one got a backup in the moment when it was computed. Its frames now get their time first.
I also tried to judge a beaten host by its leaf's projected time, and not its age. That gave 17.9 s against 17.8.

**Owners.** A pace is multiplied by the step's passes over those passes plus what the host's leaf takes more than usual. So it counts fully with one leaf for each host, and little with many.
It also outlasts the host's last large matrix. Before, a host without one seemed sound, and got one back.

## All together

This is the real table, in which hosts begin on a prepared step's weights. On seeds 0 to 7, the rules for leaves took a step from 19.1 to 17.8 s, and that for owners to 17.4. The rows below are seeds 200 to 203, which chose nothing.

| Fleet | Old rules | New |
|---|--:|--:|
| `2B/63/64/calm` | 18.7 s | 17.2 s |
| `2B-zen4/63/64/calm` | 24.9 s | 22.9 s |
| `2B/24/16/spot` | 51.9% | 52.4% |
| `2B/48/13/calm/prompt/padding`, without the delay | 47.8% | 49.1% |
| `2B/96/13/calm/parcels` | 75.7% | 76.6% |
| `9B/128/64/spot`, with seeds 100 to 103, and hosts judged by their last leaf alone | 83.7% | 84.1% |

**So scheduling gives the brief's job 8%, and the small fleet next to nothing. It doesn't reach 12 s.** In the simulated chain of 34 s, whole totals still come 5 s after the last leaf, mostly for a few slow links.

## On real hosts

62 Zen 4 hosts ran with these rules, but judged a host by its last leaf alone. Their first leader ended in step 5, by [a bug of mine](bugs/spare_leaf_ends_the_leader.md).
The commit, the weights, the transfers and the arithmetic had all changed too, and fewer hosts were robbed. So these five steps can't tell what scheduling gained.

| | Before, steps 4 to 14 | After, steps 8 to 12 |
|---|--:|--:|
| a step, and in times the limit | 27.3 s, 2.18 | 20.2 s, 1.56 |
| from the usual leaf's result to the last | 17.4 s | 12.7 s |
| from there to the decision | 3.1 s | 0.5 s |
| hosts' time in leaves that were done twice or cut short | 9.8% | 4.4% |
| from the decision to the last update | 6.8 s | **6.9 s** |

**The update's tail didn't shrink.** The most robbed owner gave up its large matrix after three or four steps. But it then took 8 to 9 s for a smaller one of 0.4 TFLOP, and 4.6 s with hardly any work for Muon.
So such a host's time is mostly not Muon's, and my model, in which it follows the work, is wrong there. In other steps the last owners had been sound until then. I didn't find out what holds them up, which is the next thing to measure.
