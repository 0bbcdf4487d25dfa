# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- A `cluster.timeout` of 1e12 seconds overflows a wait in `store/held.py`, with a traceback.
- While `checkpoints/` holds one that the log never named, [each start reads every entry](bugs/log_pack_hides_a_splice.md). Nobody has timed that on a long log in a bucket.
- `verify` can keep giving code 3 after a restore, for a missing old checkpoint that the log still keeps.
- For a checkpoint of 0.3.0 from a lost generation, the advice to give the amendment again still ends in code 3, with advice to fork.
- Ten unreadable old folders slowed a resume from about 3 s to 11 s.

**Audits**

- `replay --sample` is refused if it draws only a stretch inside a gap of the log.
- `verify --export` calls a real export "not an export" once its step is rewound.

**Spot checks**

- A fork from a step that its parent had not cleared says nothing of that, in `fork`, `status` or `verify`.
- A generation's first step logs no kinds of the update. If one ends before its first round, and only its layout has some such kind, later sweeps may clear its steps.
- Each void within a long stretch of skipped steps doubles a search's stride, so the search may then go further back than it must.
