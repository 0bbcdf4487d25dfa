# Which replies of a bucket count

## The problem

Release 0.6.0 had three ways to reach S3: obstore, a botocore client, and `urlopen` for MinIO's health page. Each found its own settings, and two found their own keys.
Scripts by model testers showed five bugs that came from that, or from believing a reply because it came twice:

- obstore parses any page as an empty listing. We asked twice with a ping between, so a gateway that failed every other request dropped a folder of the data.
- The same trick guarded reads of files that have a content type. Ranges were not checked at all, and a web server gives its page by range.
- botocore lacked `AWS_REQUEST_PAYER`, and kept a client whose one look for a role had failed.
- One 503 on the health page was remembered as "may be a MinIO".
- Each 400 counted as an outage.

## Options

| Option | Verdict |
|---|---|
| Ask a third time | Any fixed pattern of requests has a pattern of failures that beats it. |
| Every listing through botocore's client | It is checked, but the client has its own settings and keys again. Not built. |
| One client of our own for all of S3 | Azure needs obstore anyway, so transfers would be written twice. Not built. |
| obstore for files' bytes, and signed requests through urllib3 for the rest | Chosen. botocore signs, and is the one source of keys for both. |

A listing can prove itself: it has a root tag, names under the prefix that was asked for, and says whether it is the last page. A file's bytes can't.
So a file's reply is compared with a listing, by ETag and size. Token files always are, and it costs nothing, since they were found by a listing that ranks now get with the job.
A run's own files are spared while they have no content type or a plain one. That is still a guess, but those files are hashed or read twice above this layer.

On one MinIO on loopback, with busy cores, three alternating runs:

| | 0.6.0 | Now |
|---|---|---|
| a process's first listing, which imports the signer | 2 ms | 65 to 100 ms |
| a listing of 5 names | 1.4 ms | 2.3 ms |
| an empty listing | 2.6 to 2.8 ms | 1.9 ms |
| a listing of 1,200 names | 275 to 303 ms | 36 to 51 ms |
| opening a mixture of 20 sources among 1,200 files | 31 to 34 s | 0.13 to 0.15 s |

The last row also has the sharing of one client and its listings among a job's sources.

## Shared objects

Every claim overwrote one of 16 marks, and then checked by `HEAD` that the ETag was its own. Where ETags are no MD5s, a third of 256 hosts gave up.
Only a log entry's mark is ever read, and the others only make MinIO sync, so other servers no longer get them.
For any replaced file, a second upload settles the doubt: if the object changed meanwhile, ours is there or has been outdated.

## Wrong guesses, and what else turned up

- With one source of keys, I expected failures to be forgotten. But botocore keeps a denial, and after a failed renewal waits one to ten minutes. So a source is dropped when it fails or its keys are nearly spent.
- obstore does reject pages in Azure's listings and deletions, so Azure needs no second client.
- Azurite's tests had not been run since deletions began to demand `BlobNotFound`. A batch's reply has no such code, so in 0.6.0 a deletion of a folder or a missing file always failed there.
- Checksums for an object lock are on only for Amazon, since another server may refuse the header. That has been seen only in the client's settings.
