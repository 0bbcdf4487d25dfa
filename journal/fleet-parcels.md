# Parcels of several leaves

The fleet's step coded, sent, spooled and decoded each leaf's whole gradient alone. On real hosts that took about a tenth of the cores at 2B, and for short rows it costs more than the passes.
Integer sums can be added in any order, so a host with the memory can add several leaves first. No bit changes, and no stored format.

## The design

- A claim has a count of consecutive leaves. The host runs them one by one on one replica, each through its event loop as before, so results, pauses and spot checks stay by the leaf.
- Each use of a parameter has its own sum. The last leaf codes and sends each as backward finishes it, in frames that name all the parcel's terms. A leaf that is alone takes the same path with no sum.
- **Only leaves that nobody has had go into a parcel. Any other travels alone,** and so fits every total that lacks it. A new leader can tell by the hosts' reports, and by what any total has.
- An owner that has some of a frame's terms adds nothing, and answers with those that it lacks. The sender then reports the parcel as lost, and its leaves are given out again. If it never heard, backups would still end the step.
- A parcel has 0.7 of a replica's even part of the leaves that are left, less on a slow host, and two minutes at most. A joiner's first leaf is alone, since its speed is unknown.

| Trap | What a parcel changes |
|---|---|
| two tries, saturation | A parcel has one try. Each row's flags add up with its sums, so a shard's flags don't depend on the grouping. |
| a tied weight | Its two uses stay two frames. The sparse one's sum remembers its touched rows. |
| lost owners, saved and handed totals | They name their terms already. A kept parcel fits an heir unless a backup came first. |
| a full spool | A frame that can't fit is freed. Undelivered frames are never given up, so it would have held the passes for ever. |
| deadlines | A leaf is late by its whole parcel's time. Reports give the parcel's size, for a new leader. |
| spare leaves for spot checks | They were leaf 0, which would break the largest parcel. They are now the last leaf, which is always alone. |
| spot checks | With one open step, each round's pieces would come from a first leaf, whose kernels add to nothing. So pieces are taken from a random leaf of the parcel on. A test has a host that errs only when it adds. |
| a notice | The host ends its parcel after the present leaf, and sends the sum with an order that has no leaf. To make the next leaf the last would take up to 30 s at 2B, which is a whole notice. |
| unchecked caches | The sum is working memory, as lockstep's is, and has no checksum until it is coded. A check would read it twice for each leaf. |

## Measured

[`experiments/parcels.py`](experiments/parcels.py) ran four hosts of one core, with Muon, the delay and `int8-full`, for three to six steps after the first three or four. Rows had uneven padding, and about half of all positions were padding.
**Each line is one run,** on a machine that others crowded: job A in lockstep gave 22,300, 15,900 and 16,000 positions/s in three runs. All ways of a job had one digest.
"Rest" is all but the ranks. In a fleet it includes Muon, which lockstep's ranks do.

| Job: width x layers, rows x length | Way | Leaves a parcel | Positions/s | Ranks, ms a leaf | Rest, ms a leaf | MB a leaf |
|---|---|--:|--:|--:|--:|--:|
| A: 256 x 4, 128 x 256 | lockstep | | 15,969 | 62 | 2 | |
| | alone | 1 | 5,088 | 90 | 110 | 1.62 |
| | parcels that shrink to the end | 4.8 | 9,588 | 62 | 44 | 0.49 |
| B: 512 x 8, 96 x 256 | lockstep | | 3,365 | 300 | 4 | |
| | alone | 1 | 1,321 | 389 | 384 | 14.00 |
| | parcels | 6.2 | 2,739 | 235 | 137 | 3.11 |
| C: 256 x 4, 1,024 x 256 | lockstep | | 19,862 | 51 | 1 | |
| | parcels | 48.8 | 15,084 | 58 | 10 | 0.09 |
| D: 256 x 4, 128 x 2,048 | lockstep | | 16,001 | 506 | 5 | |
| | parcels | 7.9 | 14,380 | 516 | 53 | 0.48 |

So parcels about doubled the rate with short rows, and sent a third to a fifth of the bytes. I didn't time long rows alone, TP, or the 2B model.

**Smaller tails.** My first rule shrank parcels to one leaf in every step, which made 27 for A's 128 leaves. With the delay, a host that ends early goes on with the later step, so its parcels now keep a quarter of its share.
D has the same 128 leaves in 16 parcels. That change wasn't timed by itself.

## The choice of step is as it was

I expected large parcels to match lockstep, and **none did:** they had 60, 81, 76 and 90% of its calm rate. A host still sends four or five sums a step, where lockstep sends one.
In C about 6 ms a leaf are unexplained by parcels and Muon. My guess is the reports and the leader's table, which list every leaf of the open steps at each tick.

[`experiments/quick-leaves-in-parcels.patch`](experiments/quick-leaves-in-parcels.patch) admits leaves up to 20 times as quick, if the mean parcel has 16 TFLOP and 8,000 tokens. It may well pay on a spot fleet, whose changes cost lockstep more than a tenth, but nobody has measured that.
It also decides from the first hosts, so a fleet that grew would keep this step with ever smaller parcels.

## Memory

A sum takes 7.3 GiB at 2B. With 240 rows of 2,048 tokens on 12 hosts of 30 GiB it didn't fit, so the very job that parcels are for had none. Such a host now gives up its second working copy.
That should cost one change of weights a step, between two parcels, and `plan` then expects 3.9 GB a step from each host in place of 17.0. Both are worked out, not measured.
With 24 rows nothing changes, nor for the 9B job, which has neither the leaves nor the room.

## Not built

| Option | Why not |
|---|---|
| Regroup a lost host's leaves, by which totals have them | A frame on its way, or one use of a tied weight, can spoil the new parcel too, so it still needs the rule about travelling alone. |
| Back up a whole parcel | It would never break the original, but takes a parcel's time where idle hosts take a leaf's. |
| One order for a whole parcel | Idle time was 1 to 2 ms a leaf, so the round trip costs little. TP ranks would have to agree where to stop. |
