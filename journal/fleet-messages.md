# The fleet's messages and its entry in the log

## The problem

Release 0.6.0 delivered 37% of its hosts' solo rates on a real spot fleet, since every change of hosts ended all ranks. The new
step has four rules: fixed shards, totals that name their terms, commit before apply, and every host computes every leaf. Before its parts
could be built side by side, the messages and the log's entry had to be fixed. These are choices of
structure, checked in the table's simulator (`tests/fleet/table/`).

## Choices

**A change of hosts is a `members` entry, but a change of leader is a new generation.**

| Option | Why not, or why |
|---|---|
| A generation for every change | Folders are named by generation, so each join would outdate the uploads and the full save under way. |
| A `members` entry for a new leader too, as first designed | Two leaders of one generation write `manifest.json` into the same folder, with other bytes. The second then reports damage. Manifests would need names by hash, and so would every reader. |
| **Chosen:** `members` under one leader, and a generation with the old `fleet` for a new one | Each folder keeps one writer, and the fence, retention and the deletion of failed saves stay as they are. A change of leader costs the uploads of one step, and any full save under way. |

**A host stays in the log's hosts for two steps after it goes.** Its frames may be in both open steps. The first idea was a field for each
leaver's last step. Leaving it in the list needs no new rule in `trust/`: a `members` entry folds just as a generation that begins at that step.

**Shards' hashes are not stored.** The design added them to each increment, so that an heir could check one shard alone. But the digest is a sum over
blocks. So a leader that has every owner's part can check their sum against the log, and then vouch for each part in its table. That one rule also
serves a start from a checkpoint of any earlier release, which has no such hashes. A new leader gets the last table from the hosts, so passes go on meanwhile.
It can't vouch until the dead leader's shards are rebuilt, but nothing could be committed before then anyway.

**A change of quanta needs no log entry.** The review asked for one, because a redo has the same spec and weights as the first try. But a step's second try is a pure function
of committed state, so it is enough that a frame's label has a hash of the try. Two leaders reach the same second try.

**A leaf's loss goes to the leader in a report, and not with shard 0's frame.** Shard 0 may be frozen, and its loss would lose all results.
The leader gives a leaf out until it has a result and every total has its terms.

**A chain's first base is the initial state.** In 0.6.0 step 2 waited 105 s for step 1's full save.

| Option | Why not, or why |
|---|---|
| Take step 1 in lockstep, and then restart | The wait stays, and a 9B model doesn't fit that step without stages. |
| A chain with no stored base, which begins at the seed | A checkpoint would need the starting weights, and every reader a second path. |
| **Chosen:** save step 0 while the passes of steps 1 and 2 run | An heir makes the initial rows again until then. |

**Tables and reports leave out what the other side has acknowledged.** A shard's part of the digest has 2 KiB. With 577 shards and several reports a second, whole
reports would cost the leader megabytes a second. Both still describe states: whatever isn't acknowledged is sent again.

## The leader's time

`python -m benchmarks.table` has the 9B model's 577 shards, 256 hosts and 512 leaves. In one run on a crowded Xeon, taking in a report from every host cost 2.1 ms of CPU
(3.3 at most), and `advance` 9.6 ms (12.3 at most). The prototype, which decided at each report, had needed 2 to 6 s a round. A round of tables has 0.01 MB, but 14.7 MB when the roster and the commit both
change. At 0.3 GB/s that is 50 ms a step, so it isn't worth a tree of relays.

## Wrong guesses

- I meant a new leader to rebuild its table from what owners say of their shards. An heir that is still rebuilding says nothing, so its shard
  would have moved again. Hosts now send a new leader their last roster.
- The leader ignored a shard's files for a full save that it had not begun. Storm 33 then hung: a host had written them for the last leader's order, said so once
  to the new one, and never again. Facts are said once, so the leader must keep each that may matter later.
- The simulator first kept a leader whose own shards were stuck, and hung. A leader that its table names must step down.
