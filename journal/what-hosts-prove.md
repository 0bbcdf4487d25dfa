# What hosts prove to each other

## The problem

In 0.1.0 hosts compared one thing, the spec's hash. A copy of a live run carries the secret and the
lease, so a host started on it dialled the original's leader and was seated. Its shards went to the
copy. In a directory nothing looked for shards before a commit, so the original committed checkpoints
with shards missing, and retention deleted the sound ones. A host with another `OWNER_ELEMENTS` made
every checkpoint look damaged. With `--tp 2` on one host and `--tp 4` on another, the leader's won.

## Proving the store

Only the last of these was built. The others fell on paper.

| Option | Why not |
|---|---|
| Compare the store's path, or an id kept in it | One folder can have two paths, and one path two folders. A copy has the id. |
| Read the leader's latest lease | A mirror passes, and so does someone who may only read. |
| Each host writes one file at its start | The files pile up, a copy made later has them, and one that is cleaned away locks its host out. |
| The leader names a new file, the host writes it, the leader reads and deletes it | Chosen. NFS can't have cached a name that nobody has asked for. |

Challenging every host at every election would put a write on the path of each recovery. The hosts
in the log's open generation have been proved, so only newcomers are challenged, and the leader
checks their files in batches. The simulator's limits for losing the leader of 256 hosts still
hold: under 1 s, and under 8 store calls a host.

One proof for a host's whole life was too few. With three real hosts, one's path was pointed at a copy in
mid-run. No bad checkpoint was committed, but three saves failed, and all three hosts ended with code 75.
So a missing shard now makes every host prove the store again: that host left, and the other two went on.
If it is the leader's path that comes to point at an up-to-date copy, all still end with 75, since steps
that they were shown are not in their log. The run itself stays whole.

On a copy, `train` goes on alone, since all of its hosts are on this machine and the user named this
folder. `join` is refused: there, a wrong mount would start a second job that nobody knows about.

## Comparing ownership

Each rank works out the owners for itself, from a layout that isn't known when a host arrives.
Comparing them after a generation has begun would already have stopped a sound job for a bad joiner.
So a host sends the owners of one uneven layout, and the rule's constants, since a small model can
give the same owners under two values of `OWNER_ELEMENTS`. For the 2B model that takes 0.5 s, once.

## Settings

Requiring equal settings would refuse a joiner that merely leaves out `--min-hosts`. Comparing only
what both sides gave would let `--tp 2` hold or not, by which host won the lease. So starting hosts
pool what they gave, each generation passes the pool on, and a joiner may repeat it but not change it.

## The version

A number that people must remember to raise will be forgotten, so the protocol's name includes a
hash of the messages' fields. 0.1.0 can't be changed, but it greets with an empty `Hello`, obeys a
`Dismiss`, and ignores fields that it doesn't know, which is enough to refuse it. In the other
direction, a new host reads the protocol in the lease, and leaves once it has seen a renewal. Leaving
at first sight would block an upgrade after a crash, when the old lease is still there.

## A log that goes back

A writer trusted its own last entry to be there. It now reads it before each append. That took a calm
job from under 30 store calls in 4 s to 33, and the simulator's limit of 30 caught it. A directory
doesn't need the read-back after a create that it has just won, so dropping that paid for the check.
Taking the shorter log as the truth and training on would have been simpler, but a restore may be half
done, and an empty mount point would have restarted the run from step 0. So each host leaves.
