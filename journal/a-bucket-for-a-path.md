# A bucket wherever a path works

**Decision:** a reader that needs a whole file or folder gets a copy on the disk, and an output is made on the disk and then uploaded. Only token files are read by range.

## The problem

A team whose text, base model and results are all in a bucket had to copy by hand around half of the commands. Three inputs made `s3:/bucket` of an address, and called it a missing file.

## Options

| Option | Why not, or why |
|---|---|
| Teach each reader ranges | Weights are mapped, transformers wants a folder, and Parquet seeks to and fro. Each would need its own read-ahead. |
| A file system library, such as fsspec | It would be a second client, with other rules for keys, endpoints and gateways than the store's. |
| **Copies, and uploads** | The readers and writers stay as they are. It costs room on the disk: one input, or one output. |

Models' copies are kept, and checked by the object's ETag and the copy's size and time. A corpus's are not, since it may be far larger than the disk.
An object can be replaced between two ranges of its download, and the client accepts both, as each agrees with a listing. So a download ends by asking whether the object is still the one that it began with.

On a disk, an output replaces the earlier one or leaves it. A bucket has no rename, so there the main file is deleted first and uploaded last. The guards that keep an export off a model that has moved
read that folder's weights, which is too dear in a bucket. There, an export replaces only one of its own run.

## Tokens that others made

Training straight from Parquet would decode a page of thousands of rows for each one read, so `prepare` converts it, at 10 million tokens a second on a core.
Tokenized datasets often carry padding and labels. Ignoring those would train on padding and prompts without a word, so they are applied, and the ones whose meaning we can't know are refused.

Megatron's index is read in place, since converting would copy the corpus to gain a list of offsets. A search in the file would take some 25 requests a row in a bucket, so each host holds the offsets: 80 MB for ten million documents.

## Left

Google Cloud Storage, and Azure for anything but runs. `kind = "text"` stays on a disk, because the check for held-out text in the training files reads short texts from there.
