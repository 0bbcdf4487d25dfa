# Shards: small files, written side by side

Saving and loading should reach 70% of the disk's rate, a reader in any layout should fetch only its own blocks,
and the same format must work on S3. All figures are probes on a shared machine whose load ranged from about 20 to
over 1,000, so only large gaps mean anything. Each is a median of three, in MB/s.

## One file a rank, or several

S3 takes at most 5 GB in one request, and obstore can't make a multipart upload conditional.
`experiments/store_options.py` saves 1 GiB each way:

| Option | Directory | MinIO on the same machine |
|---|--:|--:|
| One file | 1,002 | 170 |
| Files of 64 MiB, eight at a time | 1,814 | 612 |
| Files of 16 MiB, eight at a time | 2,089 | 983 |
| One multipart upload, with no checksums | | 1,292 |

Files of 16 MiB won, though multipart is faster on MinIO. A multipart upload would need a second, unconditional way
to write, and each preemption in a save would leave parts that no listing shows and the bucket's owner pays for.
Small files also bound the memory of `verify`, `fork` and the copy that an S3 request needs.

## The page cache

The first measurement, 1 GiB in files of 64 MiB, gave 94% of the disk's rate, and the matter looked closed. With
2 GiB and files of 16 MiB it gave 40%, and 58% at a calmer time. `experiments/store_writes.py` tried three ways to write:

| Way | Calmer | Heavy load |
|---|--:|--:|
| Through the page cache, 16 MiB | 1,613 | 943 |
| The same, 64 MiB | 2,194 | 1,314 |
| The same, one file | 655 | 903 |
| Dropping the pages after `fsync`, 16 MiB | 2,326 | 1,858 |
| The same, 64 MiB | | 1,871 |
| `O_DIRECT` through an aligned buffer, 16 MiB | 1,257 | 1,627 |

`O_DIRECT` was the expected winner and lost: blocks are not aligned, so it copies as much, and each thread then waits
for the disk between copies. Dropping the pages won both times, probably because the next file reuses them, and it
keeps a checkpoint from evicting token files. The price is that a recovery on the same machine reads from the disk.

After the change, saving measured 76%, 90% and 59%, and loading 54%, 98% and 87%. So each missed the goal once. Neither
has been measured on an idle machine.

Shards are now written from an aligned copy, and with that [direct I/O wins](saving-without-a-copy.md#direct-io-wins-this-time).

## Where the index lives

Each block's size and checksum are in the manifest, not in a footer of its shard. By calculation, footers would make a
resized rank read up to one index for each of its blocks, and the manifest is one read, of about 6 MB at 2B parameters.
A shard's own checksum is taken over its blocks' checksums, so the bytes are hashed once. The header repeats it with the
step, so a swapped or other-step file is named as such, and not as a bad block.

## Deleting

The rule is one pure function: files are garbage if the log doesn't keep them, and their generation is over or has
committed a later step. Once true it stays true, so a replaced leader with an old view can run it safely, and a prune that
was killed needs no record of its own. A property test checks that through random saves, restarts and rewinds. The rule
has one blind spot, found by reading: beside a deleted log, every checkpoint is uncommitted. So a run refuses to start in
a place that has checkpoints and no log.
