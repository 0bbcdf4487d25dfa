# One slow thing

Fault runs of 0.2.0 showed that one slow part stopped a whole job. The figures after the change are single runs on loopback, with a time-out of 15 s.

| Fault | 0.2.0 | After |
|---|--:|--:|
| One log entry's PUT is never answered | 60 s without a commit | 15 s |
| One shard's | 124 s | 13 s |
| The store goes silent for the leader | not measured this way | 31 s until the others train |
| The store goes silent for a member, which finds out at its next save | not measured this way | 39 s |
| A local disk is frozen | no save for 30 minutes | the next save after 2 s |
| A host dies while another's disk is frozen | not measured | 11 s until the others train |
| A pause of 6 s in the first save | the next save after 64 s | 1.2 s |

## Uploads

The client shows no progress of an upload, so a slow one looks like a lost one. Cutting it off after a time-out would never finish a save on a
crowded link, and a deadline from its size is the old minutes again. So it is left running and sent a second time, which creates allow. There are never more than
two, and the second waits for twice the last upload's time, or a slow store would get every shard twice. A rank's first uploads have no such time to go by.

A HEAD tells a slow store from one that is gone. A first version counted the upload's silence and the HEAD's as one, and tried both again: a cut-off member then cost 68 s.

## The local disk

Copies had an allowance of time, checked between writes, which one blocked write defeats. They are now made on a thread that nothing waits for, while the
store takes the same bytes. A rank keeps 32 MiB for a disk that lags, and drops the rest.

That is not enough. A process with a thread in such a write can't be reaped, and a new generation truncates the copies. So the fork server waits a third of a time-out
for each, and then goes on without the disk. A disk that stalls after that check, in the middle of a load, is still left to the watchdog. A separate process for
the disk would close that gap, at the price of sending it every byte.

## The save interval

The cheapest of three saves counted, but after a leader's first there was only one. Timing saves by a clock that skips pauses would miss a pause of the store.
Instead the second save follows at once, which costs one save for each leader. Steps are timed by a median for the same reason.

## Stopping older releases

A marker in the lease would be overwritten, and an unknown kind of entry reads as damage, which `rewind --skip-damaged` then gives up. But both releases refuse
a document of a later format, by name and with code 2. So log entries have format 2. Manifests and shards keep their bytes.
