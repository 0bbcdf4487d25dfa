# Recovering from what the survivors hold

## Where we expected the time to go

For the 2B model on 16 hosts of 8 ranks. The CPU figures are one rank of that layout on a busy machine. The others are sizes over rates.

| Part | Seconds | What was done |
|---|--:|---|
| noticing a silent host | 17 | nothing: `cluster.timeout`, and four heartbeats |
| choosing a layout | 0.8, less once it is cached | nothing |
| the partition, in the fork server | 0.6 | nothing |
| first touch of the weights' copy | 1.5 | it runs beside the reading |
| the manifest, of 130,000 blocks, read by every rank | | one rank a host reads it |
| reading 24 GB, at 1.2 GB/s | 20 | only the lost host's 1.5 GB comes from the store, and up to 1.4 GB a host from peers: about 5 s |
| the first all-gather, at 2.4 Gbit/s | 13 | a third fewer bytes ([differences](weight-differences.md)) |
| lowering, and first touch of activations | 0.8 and more | nothing: the all-gather runs meanwhile |

The time-out stays. A host that is left out wrongly costs half the time between saves, and that is now minutes.

## Held copies, at first in memory

The fork server outlives generations, so it owns two files in memory, and ranks append each shard that they have written to one of them.
Two let the committed checkpoint stay whole while the next is written. They take only memory that the layout has left.

They sit behind the store's interface. So loading is the same code, with the same checks against the manifest, and a copy that fails
them is read again from the store before anything is called damaged.

Owners hold consecutive blocks, so a loss shifts every range. From the real partitions, for each choice of the lost host, survivors already hold 50 to 73% of what they
own next, and 65% on average. It is the same from 64 hosts to 63.

So at first the other third came from the store. Two things changed that. A save on 16 real hosts took 47 s, so that store was slower than assumed. And
we had thought that after a rank's crash every host holds its whole part, but the failure policy then rotates the hosts, and they hold none. A test
passed all the same, since it asked only which checkpoint the next generation was given, and not whether it loaded.

Now an owner tells its relay on each other host which blocks it lacks, and the relay sends those that its host holds. Every rank
sends and takes a known number of messages, over links that the first step needs anyway, so there is no directory and no server. A host that holds nothing reads
from the store, which shows at once if a new host can't.

## On real hosts it didn't work

The first real loss took 53 s, 51 of them to load. We guessed that the hosts had been too full to hold their shards. That was wrong.
Running the layout's code on those hosts' sizes shows that at 31 GiB the 16 hosts had room for exactly one part, 1.41 GiB. The layout for 15, the one in
that run's log, left 0.3 GiB. So each host dropped its copy to make room, *before* loading, when the new ranks had touched almost nothing.
Nothing said where the bytes had come from, which is why we had to guess. Now every load says so.

With room for one part there were two more holes: a loss during a save, and a second loss after a load from the store.

| Option | |
|---|---|
| Count two parts in the layout | 3 GiB of 31, which moving layers needs. With few hosts a part is most of the state, and the job would recompute or be refused. |
| Memory where there is room, and a disk otherwise | A copy would have to move between the two when the layout changes. |
| **Always a file on the local disk** | The page cache uses memory that is really free, whatever the estimate says, and gives it up before a rank is killed. |

A host with no local disk keeps the old way, but drops its copy only after the load. A disk can be slower than the store, so a rank gives it only as long as the
store took, and 10 s more. Copies are now ranges of files, so what a load reads from the store is held too. Two hosts can then hold one block, and the owner picks one.

### Measured

[`rehearse_a_loss.py`](experiments/rehearse_a_loss.py) runs 207M parameters on 8 hosts of 2 ranks, in network namespaces on 8 vCPUs of a busy machine. A host's part is a
fifth of the 2B job's. So are the links, 480 Mbit/s, and MinIO's rate, 0.1 GB/s. Hosts are told how much memory they have: it isn't enforced.
The last host is killed as a save commits. Single runs, from the generation's start until steps run:

| | From own copies, other hosts and the store, MiB | Seconds |
|---|---|--:|
| before, with no room after the loss | not reported; by the code, 0, 0, 2,370 | 28.8 |
| on the disk | 1,185, 889, 296 | 10.3, 10.3, 10.5 |
| and dropped from the page cache first | the same | 9.9 |
| in memory, with no room after the loss | the same | 9.8 |
| on the disk, with the links' queues 5 ms long instead of 100 | the same | 8.5 |
| on the disk, with Cubic instead of BBR | the same | 6.6 |
| on the disk, when the fourth host is lost | 1,693, 381, 296 | 4.9 |

The roofline is 5.2 s for the last host, since its neighbour must take a whole part through one link. That neighbour also sends most of its old part. With BBR it sends little while
the store fills its link the other way, presumably because acks wait in that queue. Reading the lost part on all survivors wouldn't help: it must still reach its owner.

For the 2B model add about 2 s of one core: up to 0.8 for the layout, 0.9 for the partition, and 0.1 for the manifest. That projects 10 to 16 s for a host whose loss is noticed in 2.5 s.
[On real hosts](the-2b-model-on-real-hosts.md#the-last-run) it then took 16.3 s from a kill. A silent host costs `cluster.timeout` on top, so it misses 20 s by default.

`benchmarks.recovery`, with a tiny model on the same busy machine, reached a step 0.35, 0.33 and 0.41 s after a rank, a host and the leader were killed. Release 0.1.0 took
0.26, 0.26 and 0.32 s on another day. They weren't run side by side, and this run was stopped before it had compared its digests.

## Memory across generations

**Memory was higher after a recovery** mostly because each rank kept the decoded manifest: 640 MiB on a host of 16 ranks. It now goes when the load ends.

**The fork server keeps the pages of the activations and of the weights' copy.** Our virtual machines hand free pages back to the hypervisor:
touching 4 GiB took 5.3 s, 0.5 s at once after freeing as much, 2.2 s three seconds after, and 7.0 s after 17. In single probes, making the weights' 4 GiB took 9.7 s for one process and 1.0 s for
eight, and zeroing kept pages 0.1 s. A load waits for those pages. The gain on real hosts isn't measured. Activations are kept only if the TP degree and micro-batch stay.

## Not built

- **Owners that stay put.** If survivors kept their blocks and shared out the lost host's, a load would be the store's 3 s. But the partition would then depend on the run's history.
- **Reading ahead during the time-out,** when links and store are idle. The leader would have to publish a layout that may never run.
- **Keeping the optimizer's pages,** 2 GiB. Each rank touches its own while it waits for the network, and private memory gets huge pages on more kernels.
- **Keeping the weights' values,** to send differences from them. Hosts stop at different points of an update, so they would first have to agree on what they hold.
