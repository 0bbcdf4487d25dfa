# Changing a run in place

## The problem

Any change to a running job took a fork: a copy of the checkpoint, and a new line on every host. A preempted host that came back
with its old line trained the parent. One that came back with an old setting ended every host that had the new one.

## Options

These were weighed on paper, and only the last of each pair was built. Nothing here was timed.

| Question | Not chosen | Chosen |
|---|---|---|
| How do ranks change their spec? | Between two steps, with no restart. A new batch needs new programs, buffers and a new layout, so there would be two mechanisms. | A generation has one spec. It ends with a save, as for a resize, and the next has the new one. |
| Which step does a live job change at? | The command names the one after the last committed. Ranks run ahead of the log and have no checkpoint there, so steps would be lost. | The entry leaves it open. The fold fills it in when the generation ends, however it ends. |
| What does the entry hold? | The keys that were set, to be applied by each reader. | A whole spec. Only its place in the data is worked out, by the function that places a fork. |
| Which spec does a checkpoint name? | Its step's. The checkpoint at an amendment belongs to two. | The run's first. No amendment changes what a checkpoint holds. |
| What of an amendment that is still to come? | Merge the new one under it. The merged spec was never checked. | Refuse, unless it is withdrawn. |
| How is a wrong rule of the fold mended? | Change the rule. Entries carry their state, so stored logs would read as damaged. | A new key, which every new entry has: `kept` on an amendment and `settles` on a rewind. Without it, the old rule holds. |

The fold refuses a step that an amendment has changed from a generation that began without it. So no race between the
command, the ranks and a new leader can commit a step under the wrong spec. It can only cost time.

## Wrong guesses

- The simulator first required that no amendment ever loses a step, even one for a step eight ahead. Of the first 300 schedules, at least two broke that.
  A command far from the store borrows the lease, the leader leaves the log alone meanwhile, and its ranks ran past the step. Their state
  before it is gone, so nothing can avoid the redo. An amendment with no step never loses one, and the schedules check that.
- "Finished" was appended again after whatever took its slot. An amendment there may have made the run longer, so the leader now decides afresh.

## One stale host

Hosts that start an existing run are sorted by their settings. Those that conflict with a larger side are refused, once the rest are enough
to train. Until then, and in a tie, all wait and say why. A new run's hosts are still all refused, since nothing says which side is meant.
