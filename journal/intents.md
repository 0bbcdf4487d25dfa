# Intents: a void is stored beside the checkpoints before it is logged

## The problem

A void's note and a rewind's marks followed the log's entry. If the writer died in between, and an older log was then restored, the folder had the very bytes of a run
that never had the void. It trained on from wrong weights. [An expected failure](bugs/void_without_its_note_is_lost_in_a_restore.md) showed it for voids, and a user's rewind had the same order.

Whatever is written first may never get its entry: its writer may be deposed, lose the slot to a live leader, or die.

## Options

| Option | Why not, or why |
|---|---|
| Write the note and the marks first | Tried before. Every void looked like a restore for a moment. A rewind that loses its slot would also leave marks on sound checkpoints. |
| An early note makes its steps unproven, and hosts recheck them | Not built. The search reads only the log, so it needs a new entry. The bad host would not be barred, and a recheck says nothing of a user's rewind. |
| **A copy of the entry, which any writer finishes** | Chosen. The log, the fold and the leader's protocol don't change. |

## The design

`RunLog.append` stores an intent, then the entry, then the notes and marks, and deletes the intent. The intent is named by the hash of the entry before, so the log itself says what became of it:

| The log | So | A writer | A reader |
|---|---|---|---|
| has that entry next | it took effect | writes the notes and marks | goes by the log |
| has another entry next | it never did | deletes the intent | ignores it |
| ends at that hash | nobody can tell | appends the entry | waits 3 s, then calls the steps unproven |
| doesn't lead there | it was restored | writes the notes and marks, so a start asks for `recover` | gives code 3 |

Finishing is no guess. The entry was made for exactly that state, and its own request could still land. It keeps its writer's name, so a live leader takes it for its own, and is not fenced.
In the last row it may have been a loser that died before it could delete its intent. `recover` then gives up steps that it needn't, but deletes nothing.

Three details each close a hole:

- Every writer looks for an intent before its first entry. Otherwise a `prune` just after the restore would take the slot, and the void would look like a loser. That is one read, and a leader's later commits make none.
- One name for each slot lets only one intent stand. With two, a restored log could not say which had won.
- A writer looks at its slot after it has listed the folders. So a deposed leader never names its successor's checkpoints.

## Wrong guesses

- That readers should give code 75 for an intent with no entry. On MinIO a rewind's entry can be forgotten in a loss of power, and `verify` then had no answer at all. An old test showed it.
- That an intent can be read back like any file. A live leader had deleted it as a loser by then, and `rewind` gave code 75. Three of the simulator's schedules found that.
- That intents could have a folder of their own. It stayed behind, empty, and three storms counted it as garbage. They are now plain files in `checkpoints/`, which no copy skips as hidden.
- That the entry must always wait for its intent. If only the checkpoints' disk is full or broken, the finding would end with the job, and the run would go on from wrong weights with no restore at all. So there the entry still goes first.

## What it leaves

- Amendments have another order: a checkpoint's `run.json` has them before its manifest exists. One that no checkpoint has followed is lost with the log, as steps are.
- `recover` repeats only voids that files beside the checkpoints show already. Its own choice of a step is in the log alone.

## Evidence that is not yet a void

A failed self-test and a step with two results had no file beside the checkpoints at all, so it took no kill to lose them. In a probe, steps 1 to 4 were unproven, and after a restore none was.

They now have an intent too, which stays until the run has no unproven step. By then a recheck has agreed, or a void's note has taken over. A note for good would make every older log recheck steps that were proven long ago.
`recover` logs a lost one again, and then deletes it. The new entry has its own intent, so the state needn't remember what was repeated.

A repeated dispute may be of a step that this log lacks, or has from another history. So it doubts all unchecked steps of any machine, even if its own step then agrees.

## Checked

- `tests/store/test_intents.py` cuts a void and a rewind short at each request, with no restore and with two older logs. Without intents, all 12 of those cases fail.
- The simulator ran seeds 5000 to 5599 of `wrong`, `search`, `machines` and `commands`. On odd seeds, a probe also cut voids short at a random request, and killed half of those leaders.
  That made 3,086 voids and 1,184 cuts. Four schedules stalled, since the probe's kills left fewer than `min_hosts`. With each killed host replaced, they barred the bad one and finished right.
- In 13 schedules that ended in a failure, the intent of a logged void was left. It does no harm, and the next start deletes it.
