# Recovering from what the survivors hold

## Where the time goes

For the 2B model on 16 hosts of 8 ranks. The CPU figures are one rank of that layout on a busy machine. The others are sizes over rates.

| Part | Seconds | What was done |
|---|--:|---|
| noticing a silent host | 17 | nothing: `cluster.timeout`, and four heartbeats |
| choosing a layout | 0.8, less once it is cached | nothing |
| the partition, in the fork server | 0.6 | nothing |
| first touch of the weights' copy | 1.5 | nothing |
| the manifest, of 130,000 blocks, read by every rank | | one rank a host reads it |
| reading 24 GB, at 1.2 GB/s | 20 | 50 to 73% of it comes from memory |
| the first all-gather, at 2.4 Gbit/s | 13 | a third fewer bytes ([differences](weight-differences.md)) |
| lowering, and first touch of activations | 0.8 and more | nothing: the all-gather runs meanwhile |

The time-out stays. A host that is left out wrongly costs half the time between saves, and that is now minutes.

## Held copies

The fork server outlives generations, so it owns two files in memory, and ranks append each shard that they have written to one of them.
Two let the committed checkpoint stay whole while the next is written. They take only memory that the layout has left.

They sit behind the store's interface. So loading is the same code, with the same checks against the manifest, and a copy that fails
them is read again from the store before anything is called damaged.

Owners hold consecutive blocks, so a loss shifts every range. From the real partitions, for each choice of the lost host, survivors already hold 50 to 73% of what they
own next, and 65% on average. It is the same from 64 hosts to 63. After a rank's crash they hold all of it.

## Not built

- **Fetching the rest from peers.** The store would serve only the lost host's part. But the host whose range moved most must still take in
  1.4 GB, which is 5 s of its link, against 7 s for the store's third. It needs a directory of who holds what, and a server in every rank.
- **Reading ahead during the time-out,** when links and store are idle. It would hide those 7 s, but the leader would have to publish a layout that may never run.
- **Keeping the weights' copy,** to send differences from it. Hosts stop at different points of an update, so they would first have to agree on what they hold.
