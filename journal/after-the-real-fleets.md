# What the real fleets left to mend

Figures are measured (M) on three shared Ice Lake vCPUs, read from the real runs' records (R), or worked out (W). The runs are in [real-2b-fleet.md](real-2b-fleet.md) and [real-9b-fleet.md](real-9b-fleet.md).

## The time kept

`status` said that the 9B run had kept 96% of its time. We had blamed the lack of a calm step. **That was wrong: step 1 counted as calm.**
It had 8 rows on 32 hosts, two tries and the initial save, so a row seemed worth 3,200 host-seconds. Later rows took 330. Every later step was thus worth more than all of its time (R).

| Option | Why not, or why |
|---|---|
| Keep only the seconds in leaves that counted | A calm fleet would never show 100%, and the projected end, which divides by this share, would be too late. |
| With no calm step, take the cheapest two steps in a row, as before | If every step meets a change, that is always near 100%. |
| A disturbed step is worth a calm one with as many rows, or without one its passes. A run's first two steps aren't calm. | I landed this first. But the 2B run with AdamW had two calm steps, and one took twice the other's host-seconds. It gave 88%, where the benchmark has 65%. |
| **Chosen:** that, but only from three calm steps on, whose median counts | Until then the figure errs low, by the waits that a calm step has too. |

A host's replicas run side by side, so its report now has their number. On the real run's log, the passes had 120,900 of 216,000 host-seconds, so **`status` would have said 56%** (W). The benchmark's 47.5% over its calm 72% is 66%, for steps 4 to 7.
The log of the 2B run with AdamW, fed to the new account, gives 63%, where `status` had said 94.5% (W). I chose the rule while looking at these two runs.
A host's time before it first calls the leader is still left out. That is 15 to 30 s of each stay.

## A joiner's start

Real joiners took 15 to 30 s to be admitted, and used 3 to 8 core-seconds of them (R). Behind a proxy that holds each request for 0.1 s, a joiner made about 130 rounds of requests, one after another (M):

| For | Rounds |
|---|--:|
| opening the log, eight times or more: two listings, the search for its end, and up to 64 entries | about 65 |
| the spec and the sources, 16 times, each read twice in case a gateway had answered | 32 |
| the probe | 14 |
| the secret, the keys and the lease | 16 |

A file that has the hash in its name is now read once, which saves 16 rounds. A live run's joiner enrols while it probes, which saves 14 more, with most of the slow writes.
Together they took a start from 18.9, 17.5 and 18.2 s to 14.4, 15.2 and 14.8, timed in turn (M). I didn't time them apart, and no real host has run them.

I left the log's openings. Each follows a repair or a long wait, after which an older view could be wrong. All of them cost a 9B host 0.2% of a stay of 85 minutes (W).

**`choose_shape` is not what joiners wait for.** Only the leader calls it. For the 9B job it lowers the graph four times, in about 2.5 s, and the graph remembers the sizes. Each later join takes 0.1 s, or 0.7 s for a new level of recomputation (M). I changed nothing.
After its admission, a 9B joiner took 60 to 130 s to fetch 16.6 GiB of weights, where its link allows 60 (R).

## Step 1 and the initial save

Step 1 is still committed only after the initial state is saved, [for these reasons](fleet-store.md#step-1-and-the-initial-save). An increment with no base is no checkpoint, and an heir relies on each applied step having one.
It cost the 9B run nothing: the save took 404 s, and step 1's two tries took 893 (R). The known issues now name the wait.

## A state on a full disk

A state that found the disk full waited 1 s, and then took memory whether there was any or not. A 9B state has up to 0.9 GB, and a host used 29.8 of its 31 GiB during the rebuild of half (R). So two such states could have got it killed.
Two things can fill the disk past the host's own count: another program, and frames that an heir has asked for. Both made frames stay, since the count said that there was room.

- The state now tries ten times a second. After 1 s it takes memory only if a GiB would be left.
- Otherwise it is **starved**, and every delivered frame leaves the disk, those that heirs asked for too. That may cost their leaves, which is less than the host.
- After 30 s it takes memory all the same, and later states don't wait until a file has been made again.

I didn't let asked-for frames give way sooner. The limit falls just when heirs ask, so each large loss would then have its leaves redone. Only tests with a made-up full disk have shown these rules.

## The loss of half

The 30 survivors rebuilt for 60 to 190 s (R).

| | Each heir, usually |
|---|--:|
| until Muon began, while the first base arrived | 35 s |
| until its first shard was whole | 80 s |
| the update's threads, of 8 cores | 1.2 to 1.9 |
| core-seconds of Muon; of the whole host process | 210; 290 |
| core-seconds of passes; idle | 760; 30 |

**The store bounds it.** Half of a base and of five increments is 97 GB. In 165 s that is 590 MB/s, which is all that this store gave in other loads too (W). Muon could have been done in 30 s, and waited for bytes.
So to pause passes or add lanes would gain nothing. Only fewer bytes would, such as [half of the base](fleet-cpu.md#a-silent-loss), which needs another format.

**The rebuild's 202 s were never the cost.** Cores were 97% busy, and heirs take frames before they have their states. The commit came 1,200 s after the loss, so it didn't wait either.
The rebuild took about 36 s of each host. The other 310 s were the 26 leaves whose frames had gone, which [has been mended](fleet-disk.md#what-the-real-fleet-showed). I changed nothing here.

## A short notice for five of eleven hosts

In the 2B run with AdamW, five hosts had 30 s of notice, and the leader was one. That step took 195 s, where those before took 100 to 135. The takeover wasn't the cause, since passes never stopped (R).
The heirs got all states in time but for a dozen shards. Yet **28 leaves that the leavers had finished were computed again,** which is about 45 s of the six survivors.

An heir took no frame until it had the donor's totals and its state. The totals come first, and the state is ten times their size. So leaves that ended after the notice never reached the last shards, and died with their hosts.
An heir now takes frames once it has the totals. A test holds a state back, and sees the total become whole. No real fleet has run with this, so the gain isn't measured.

## Passes that stand in

`benchmarks/stand_in_passes.py` gave a frame for each leaf of a parcel. It now gives one for the parcel. With 64 rows on four hosts, `benchmarks.many_hosts` counted 578 requests between hosts in step 2, where it had counted 2,125 (M, one run each).
