# Waiting out an outage of the store

## The problem

With a stand-in for S3 that answered 503 to everything, an outage of 20 s lost 55 s of work, and one of 60 s ended five of six hosts. Three rules did that. Each was made for one host that loses the store:

| After | Rule | Why it is right for one host |
|---|---|---|
| one time-out | the leader steps down, which halts all ranks | another host can lead |
| one time-out | a rank gives up its save, which ends the generation | the whole job waits for that rank |
| three time-outs | the host ends with code 75 | a scheduler replaces it |

When every host has lost the store, none of them helps.

## Options

- *Longer time-outs.* One bad host would then hold up the job for as long.
- *Ask the other hosts.* Chosen. A leader that can't reach the store says so in its heartbeats, and the members try a write. If one gets through, the old rules apply. While none does, their clocks stand still, for up to 15 minutes.

The try is a write, since a bucket that is full, or whose keys have lost a right, still answers reads. Ranks hear of an outage as a count that grows, not a flag: a request that was swallowed may fail just after the flag has gone.
For the same reason a host is excused for one more time-out after a long outage. Otherwise a member whose try happened to be answered first would depose the leader.

At first it applied only to buckets. But a soft NFS mount answers an outage with errors, which ended every host in 45 s, and a hard one hangs, which met the watchdog at just ten minutes.
So it now applies to directories too, and the watchdog stands still while the lease hangs. Only a full directory still ends the job. Failed shards free their space again, so small writes would work now and then, and the wait would come and go.
The price is that a job whose directory is deleted or unmounted for good may say that it waits, for 15 minutes. It was tested with errors and hangs planted in the directory's calls, and not on real NFS.
The 15 minutes are a constant. Nobody has asked for another value, and every setting is one more thing that hosts must agree on.

A read of a shard had the plain time-out, so a store that queued a recovery's reads counted as down. It now gets what uploads had: after each time-out, a small request checks that the store is there.

## Measured

| Case | Result |
|---|---|
| six real hosts, 503 for 600 s, steps of 1.5 s | no host ended, one generation, no step redone, and digests equal to the reference's. The ranks ran 256 steps ahead, and so kept 63% of the time. |
| two real hosts, a MinIO that is killed or paused for eight time-outs | the same generation goes on (`tests/cluster/test_outages.py`) |

The queued reads have only a test against a slow server. A 21-minute run of 16 hosts with a save every second, where they had once ended the job, ended no host. But the code was changed under it, so its later joiners never joined, and it is no clean measurement.

## What is left

- Ranks stop at the second save that falls due, or 256 steps past the log. That costs time, but no work.
- A host that is lost during an outage takes the unsaved steps with it, as at any other time.
- Token files in the same bucket are read with their own patience.
- A store that takes small writes but fails every shard still ends the job, after three generations.

## Uploads on many hosts

Each host had at least two uploads open, so 256 hosts had 512, though the job's limit is 128. With 1,008 open, [a store once saved nothing](the-2b-model-on-real-hosts.md).
Now a host has at least one, and over 128 hosts queue. Host `i` of `n` has the ticket `k × n + i` for its save number `k`, and may begin when that is below 128 plus the count of hosts' finished saves, which rides on the leader's orders.
Fixed waves of 128 would have waited for each wave's slowest host. This has run in the simulator, and on four real hosts with a limit of two. Its effect on a save's time at 256 hosts is not measured.
