# A run's sources as a typed record

## The problem

A run's sources were a dict of about 40 keys, which 60 files indexed by strings or by 20 constants in as many modules. The only list of the keys was a page of the manual.
An absent key could mean "empty" or "an earlier release didn't record it", and nothing said which.

## The options

| Option | Verdict |
|---|---|
| A `TypedDict` | No. It changes no call, but leaves `.get(key, {})` at each of them, and checks nothing that is read from a store. |
| Nested records, such as `provenance.weights.step` | No. The stored keys are flat, so it needs a translation both ways, and the `[model]` and `[data]` tables stay open anyway, since any key of a `config.json` may be in one. |
| One flat frozen `Struct`, with the stored keys as its fields | Chosen. No stored byte changes its meaning, and mypy finds every use. |

A field whose absence tells of the release has None as its default: `samples`, `callers_rows`, `trained_before`, `settings`, `output`, `batches`, `transformers_models`, `kept_rows` and `unfed_arguments`.
For the others, absent and empty were already treated alike. `compat/old_sources.py` brings the tables of earlier releases up to date as they are read.

A test compares the keys in all frozen runs with the fields. Two stored keys, `script` and `own_branch`, had no reader and have no field, so a fork or an amendment no longer copies them.

## What went wrong

A script rewrote about 300 uses. mypy found all but one of its mistakes: `eval` tested `table is None` for a script's run, and the new default is an empty table. Reading the diff found that one.
The change saves no lines. The record's 90 lines replace about as many of constants and of `.get` calls that no longer wrap.

## Refusals that waited for a new run

A `forward` that opens a file, a quantized folder, an untied output layer and ignored rotary keys were not refused where they were found. Each was carried to the job as a flaw, on the module's own parts if need be, so that a script of 0.5.0 could still resume.
They are now refused at once, and such a run resumes with `stored_job`. That took out 40 lines.

## Three merges that were not made

A review estimated 1,950 lines for these. Each would break a documented program, or let something pass that is refused today.

| Merge | Why not |
|---|---|
| One search by content for forks and amendments too | A search needs the tokens that the parent trained on, and a fork may outlive those files. Only the recorded samples then refuse repeated rows. |
| The reference only trains and commits, and a replay on ranks is an ordinary job | `samebits reference` is the only trainer that can recheck steps with its state on disk. A replay as a job would write checkpoints, where it now needs no space at all. |
| One table of weights' names | That table exists: `SourceRows`, which the run stores and exports read backwards. What is left is `renaming.py`, whose 90 lines let a wrapper start from a plain run without stating its prefix. |

Of the 114 pairs that a search for duplicates found, the 40 largest are signatures, imports and lists of fields, going by their places and by those that were read.
