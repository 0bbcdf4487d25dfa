# The watchdog counts moves

The watchdog heard only of finished loads, steps and saves. So it ended any of them that was long, and Ctrl-C had the same flaw.

Ranks now add to a counter in shared memory at each **move**: a pass or a layer of one, a frame received, a read or a shard of the store, and a step of going forward.
The fork server samples it four times a second, and it travels in the heartbeats. Ranks are stuck when no host's count has changed for a watchdog.
A retry is no move, and nothing polls, so a job that hangs still comes to rest.

Uploads have their own clock, since training can go on beside a save that hangs: the time since a host's last shard, for full saves and increments apart.
The bucket's client shows no bytes in flight, and a host's shards share its link and end together. So that clock gets three watchdogs. It is the store's failure, with code 75.

Two things still need `cluster.watchdog` to be long enough: one call of a feed's function, and one backward pass. Nothing outside can tell the first from a hang.
