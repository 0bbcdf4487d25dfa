# What separate machines changed

The current figures are in `docs/networks.md`. These are the decisions that they forced.

## A second write after each log entry in a bucket

We took a store's acknowledgement to mean durable. With MinIO's data on a disk that drops unsynced
writes, both of the first two power losses showed otherwise. In the first, step 2442 had been reported
as saved, and the job resumed from 2425. In the second the leader survived and wrote the next slot, so
the log had a gap for good. Only the last object was lost each time, which fits an unsynced rename
that the next object's sync commits.

| Option | Verdict |
|---|---|
| Tell users to make MinIO sync | the default would still lose data; not tried |
| Have the leader rewrite a missing entry | mends the gap, but a reported save still dies with the leader |
| One more small write before an entry counts | chosen: 6 power losses of 6 lost nothing |

The create and the second write are retried as a pair. Retrying only the second would succeed against
a server that had restarted and forgotten the first. It costs one request an entry, off the step's
path. It relies on the two objects sharing a journal, which several drives may not.

That left two ways to a gap, both found by reading. A host could read an entry between its two writes
and build on it, after its writer and the store had lost power. And a writer that was paused through
the restart saw no error, so it didn't repeat the first write.

| Option | Verdict |
|---|---|
| The reader stores the entry again, from its own copy | brings back an entry that a new leader may have replaced, and the reader can die too |
| Second write, then read the entry back | after one loss of power the entry can be made again just after the second write, and go with the next loss |
| The same, and compare the object's tag and time before and after | chosen, for a writer's own entries and for the one that it first builds on |

An entry now takes five requests, not two. The spec, which entry 0 names, had no second write and
now has one. The tests imitate each loss by deleting the last object from a real MinIO. This version
has not been through a real loss of power.

## A forgotten shard ends the generation, not the job

A lost shard was first reported as a store that is down, so the leader retried a manifest that could
never be whole: 45 s later one host gave up, or the leader stepped down and stayed out. Now it is a
failed save like any other. With a shard deleted behind a proxy, four runs of 30 steps ended with the
reference's digests 0.6 to 1.4 s after the loss, where three had ended with code 75 after three time-outs.

A run with a save every ten quick steps showed why retired folders stayed in a bucket. Deleting one
takes three requests, they went one at a time, and the leader left after one time-out with over 40 to go.
They are now deleted eight at a time, and the job ends after them.

## The largest micro-batch between hosts

The layout assumed a fast link, and spent a tie in speed on less memory. Between two namespaces with
transfer at 70% of compute (model S, a busy machine), its four passes took 1.59x the free link's step
and one pass took 1.21x, at no cost on a free link. So between hosts it no longer trades speed for
memory, but for keeping 5% of it free. S stays above 1.15x because its embedding and output layer are
38% of its weights: the first is needed before any compute, and the second arrives last.

## Earlier subtrees leave early

After a loss or a rebalance some hosts hold two subtrees, and both gradients waited for the last
backward pass. Now a finished one leaves during its own. By `plan`'s formula that makes a lost host
free on the link in several of the target's set-ups. It was not timed against the old code.

## Uneven shares are on trial

Bytes came out 1.5 times ZeRO's least on a busy machine. The first guess was retransmission, the
second a faulty meter; real machines showed such bytes only when the pacer had moved leaves. It
counted compute alone. On links capped at 240 Mbit/s, uneven shares took a step from 4.5 to 6.2 s on 8
hosts, and from 2.3 to 4.2 s on 4 in bf16. Modelling that needs the link's speed, which nobody knows.
So new shares get four steps to shorten the step, and are undone if they don't.

## Not solved

- **Eight hosts hide less of the link than four:** 0.55 to 0.9 s of 2.3 s stays exposed, against 0.1
  to 0.25 of 2.0. The guess was BBR, but CUBIC (1.18, 1.18, 1.24) and Reno (1.27) were no better than
  it (1.14 to 1.24). The next guess is that a host's flows advance unevenly, since all buckets are
  queued at once, so that the first layer's weights from one peer come late. A rough try at sending
  in order across all peers, one or two frames a peer ahead and with little queued in the kernel, gave
  1.21 to 1.28 against 1.17 and 1.22 without. Another job shared the machines for those runs' first
  steps, so this doesn't settle it. The cause is unknown.
- **Noisy cores set the step.** The pacer acts on a host that is slow four steps running, but the
  slowest was often another host in each step. Only taking work over within a step would help.
