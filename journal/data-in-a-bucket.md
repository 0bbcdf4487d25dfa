# Token files in a bucket

A fresh host needed a shared disk or a whole copy of the corpus. Rows are shuffled, so no cache smaller than the corpus helps.

A read fetches the 64 KiB chunks that hold the row, since those are what the stored hashes cover. Smaller chunks would change every
fingerprint, and shuffling by blocks would make the bits depend on where the data is. For 64 rows at TP 16, whole chunks come to
about 1 MiB a host each step (projected), beside gigabytes of gradients. Latency is the cost that matters, so ranks fetch a step ahead.

Measured on MinIO behind a proxy that adds 30 ms to each request, on a busy machine, with a 300 MB file and 16 rows of 512 tokens:

| | |
|---|---|
| Wait for a batch, with its requests side by side | 43.7 ms (median) |
| The same, fetched a step ahead, with steps of 0.3 s | 1.4 ms; 37 ms at worst |
| A first start and 10 steps | 312 MB, 256 requests |
| A later start and 20 steps | 21.6 MB, 329 requests |
| `eval` on 16 held-out rows | 0.1 MB, 8 requests |

A whole run with steps of 0.09 s from a disk took 0.18 s a step from the bucket, with the same digests. That was one run each under a changing load.
The likely cause is the CPU time of the requests, which fetching ahead doesn't hide when the server shares the ranks' cores. A row costs 0.03 ms of CPU from a disk,
and from MinIO 0.67 ms in the rank and 2.2 ms in the server. With 16 rows at TP 4 that is 0.18 CPU-seconds a step. Under a load of 77, two such runs took 0.22 and 0.26 s
a step from the disk, and 0.28 and 0.32 s from the bucket. We didn't try a server on another machine.

Not done: the ranks of a TP group could share one fetch, which would divide those costs by the TP degree.

## The first start

Every host hashed the whole corpus. Hashes written by `prepare` would not cover files from other tools, and one host hashing for all would take as long as
before and need a lease. So hosts claim up to 256 parts, by creating files in the run's store. A claim only saves work: a part that doesn't arrive in time is done again.
Three hosts that joined together on a 600 MB file made MinIO write 605 MB in all. Files on disks aren't divided, since each host may have its own copy.

## An outage

We thought that the client retried for 30 s, but its 20 retries ran out in 4 to 17 s. Stopping MinIO for 45 s quarantined both hosts of a job, and then ended it.
A rank now asks for 120 s. The same job then finished after outages of 45 s and 200 s, the second from its checkpoint, with the reference's digests.
A longer wait would also be how long one host without a route to the bucket holds up all the others.
