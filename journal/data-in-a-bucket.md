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

A whole run with steps of 0.09 s from a disk took 0.18 s a step from the bucket, with the same digests. That was one run each under a changing load, and we didn't find the cause.

Not done: the ranks of a TP group could share one fetch, and the hosts of a first start could divide the hashing.
