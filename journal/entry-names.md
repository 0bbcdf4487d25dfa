# Honest names for the log's entries

**The problem.** Nineteen places logged a `retired` entry that retired nothing: pins, readmits, redos, failed self-tests. That let release 0.1.0 read the log, but it has long refused the format. Meanwhile each reader of an entry had to test ten keys to learn what had happened.

| Option | Outcome |
|---|---|
| Keep the old struct in `compat/`, and convert it after decoding | Not built. Two structs can't share a tag in one union, so records and intents would each need an old twin. |
| New types with new keys, such as `Pinned.steps` | Not built. It needs a table of keys, and breaks programs that read entries by key, as the promises' checker does. |
| New types with the old keys | Chosen. No release set the keys of two types in one entry, so `compat/old_entries.py` changes only `type`, before decoding. |

The hash is checked on the stored bytes first, and the fold still compares every stored state. So a wrong translation reads as damage, and can't pass.

**A wrong guess.** I took the combinations of keys from the source at each release's version commit, and missed that a build of 0.4.0 logged a recheck's progress with no agreement. The frozen `half_rechecked/` read as damaged, and showed it. All 113 stored logs in `tests/` now fold without a flaw.

**Not done.** The old fold rules stay, in `compat/old_rechecks.py`. Taking an old log's stored states on trust would let them go.
