# Recovering from what the survivors hold

## Where the time goes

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

## Held copies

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

## Not built

- **Reading ahead during the time-out,** when links and store are idle. It would hide those 5 s, but the leader would have to publish a layout that may never run.
- **Keeping the ranks' memory.** On our virtual machines a generation's first step spends 10 s or more on first touches. They hand free pages back to the hypervisor:
  touching 4 GiB took 5.3 s, 0.5 s at once after freeing as much, 2.2 s three seconds after, and 7.0 s after 17. The fork server could keep the old
  activations until the new ranks have loaded, but it would have to count them against the new layout's memory.
- **Keeping the weights' copy,** to send differences from it. Hosts stop at different points of an update, so they would first have to agree on what they hold.
