# Finding a run's inputs

## The problem

Hosts, `replay` and a resume with no config each had their own rule for finding data. One used only the recorded paths, one preferred them to what it was given,
and one applied the user's keys to the first table alone. So files were ignored, or true copies were refused.

## The choice

`job/finding.py` is asked for a fingerprint, and tries in turn the dataset that was brought, the files that were named, and every place that the run has recorded.

| Question | Not chosen | Chosen |
|---|---|---|
| What is looked for? | A whole table. A mixture whose sources had moved apart needed every path again, in a config that the run had had. | Each source by itself. |
| How does a user name the files of several amendments? | An option for each amendment. | One list. The recorded samples and the file names suggest which are whose, and the fingerprint decides. |
| What of a file that nothing needs? | Ignore it. An audit then passes with any file. | It is checked before any step, and refused or reported as a difference. |
| Which recorded place comes first? | The latest. | The earliest, since release 0.3.0 could record a look-alike that it never read. |
| Is a new place remembered? | Each generation records its leader's paths. Hosts may see files at different ones. | No. Only held-out data is recorded again, because its content may change. |

The memo of chunk hashes is asked first, for every candidate. Files are read whole only if it takes none of them for what is wanted.
