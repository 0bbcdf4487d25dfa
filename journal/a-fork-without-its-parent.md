# A fork without its parent

**The question.** A parent can find the forked step wrong long after the fork was made. What do readers say of the fork when the parent can't be read?

**What binds the answer.**

- Release 0.5.0 promises that a fork "needs its parent only to replay steps from before the fork". The script `forked_adapter_names_the_wrong_base` deletes a parent, and then forks, trains and exports. A fork's backup in a bucket has its parent in another store.
- The script `unproven_fork_passes_once_its_parent_cannot_be_read` asks for "a refusal, or at least a warning that the parent was not checked".
- A note that the parent pushes into the fork can never be shown to be complete. The fork may have moved, or the parent's job may have died before it wrote.

**The rule.** A note can convict, and never acquits.

| What a reader finds | Verdict, in every reader |
|---|---|
| evidence, in the parent or in the note | unproven, code 2 |
| a parent that is there but can't be read, or none in a place that the user named | unproven, code 2 |
| no evidence, and a parent that is gone or in another store | "Can't tell whether it is proven", and the reader goes on |

A parent that can be read overrules a note only if its log has the entry at which the note was made.

**Deleted.** The half that acquitted: the note's `linked`, the error `Gone`, and naming a deleted parent's place as the user's word. With them went `verify`'s code 2 for sound forks of 0.5.0 and for sound backups in another store, which broke the promise above while `export` passed the same run.

**Not chosen.**

- *Deleting the notes, and refusing whenever the parent can't be read.* It is the only rule with no wrong pass. It breaks the promise and the first script, and a fork whose parent was deleted has nothing left to replay, so it would be refused for good.
- *Deleting the notes, and warning.* The plain case, a dispute and then a renamed parent, would export wrong weights again. Where a note doesn't arrive, the rule above gives this same warning, so it is never worse.

**What has no fix.** Take a fork that no note has reached, and delete its parent. Its bytes are the same whether or not the parent had found it wrong. So no reader can refuse the wrong one and keep the promise for the sound one. `test_readers_cannot_tell_if_a_moved_fork_missed_its_lost_parents_dispute` shows it.

**Cost.** A fork writes up to two small files into its parent's `sources/children/`, if it may. Each verdict on a fork reads one more small file.
