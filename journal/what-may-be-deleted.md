# What may be deleted

Up to 0.3.0 the sweep deleted every folder of an earlier generation that the log didn't keep. That assumes that the log and
`checkpoints/` are of one moment. A backup of a live run, a restored log and a copy with a linked folder each break that, and each lost weights.

**A whole folder is now deleted only on evidence: this log retired it, or the folder itself says that it was never committed.**

| A folder that the log doesn't keep | Goes |
|---|---|
| was just retired, or voided for a wrong result | at once |
| has no manifest, or has the file `pending`, and has no `saved` entry | at the next sweep after its generation |
| has a `saved` entry, so it was retired earlier | once a generation has loaded, if the last checkpoint is no older and has all its files |
| any other | never |

## Why a mark in the folder

The log alone can't tell a failed save from a reported one. A log that was copied between a step's commit and its `saved` entry is byte
for byte that of a leader that died there, and in both cases the folder is whole. So a save creates `pending` before its manifest, and removes
it after the entry and before the report. The mark means "failed", not "committed", so that folders of earlier releases, which have none, are
spared, and a committed folder holds what it always did. The log entry is still the commit point.

A folder is deleted manifest first, so that one that is half deleted never looks whole.

## Going on when the two differ

| The log is | So | Because |
|---|---|---|
| newer | a generation revives a retired checkpoint | its digest is the log's for that step |
| older, and its last checkpoint is there | the run goes on from that, and skips the generation numbers that folders have | that is what restoring a backup asks for |
| older, and its last checkpoint is gone | the run takes up the newest committed folder | its manifest names the run's spec and the same amendments |

In the last case no logged digest vouches for the state. The manifest's `amendments` shows that no lost entry changed the spec, so any sound
host would have computed those bits. A lost void is no worse than in any backup that is older than it. Earlier releases' manifests lack the key, so
only those of the log's last generation count, since an amendment begins a new one. For the rest the user decides, with a fork of that folder.

## What was turned down

| Idea | Why not |
|---|---|
| List retired checkpoints in the state | Every entry would grow. A search by halving finds a folder's `saved` entry in about a hundred reads, and only leftovers need it. |
| Mark a folder before it is retired | Leftovers of earlier releases would stay for ever. |
| Refuse a linked `checkpoints/` | Stored runs have them. |
