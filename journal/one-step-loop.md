# One step loop, one start of a rank, and the optimizer's rules

**The problem.** A cluster's ranks, a replay and the reference each had a step loop, and they had
drifted. The reference timed a step without its held-out loss and its saving, and a cluster with
them. Only a cluster's ranks shortened the interpreter's switch interval or printed a stack on a crash.

**The loop** is a generator, `training.loop.take_steps`. Its callers differ only in what they do
between steps: report and snapshot, compare with the log, or commit. A loop with a hook for each
of those would have hidden the order in which they happen, so it wasn't written.

**Ranks** all start in `training.spawn.fork_rank`. Their two parents stay apart: the fork server
outlives generations and reports failures to the protocol, while `run_ranks` raises the first one.

**A rule** is chosen for each parameter and gets that parameter's own rates, so rates by group and
a mix of rules need no change in `zero/`. It sees rows, because state is sharded by rows. A rule
that needs whole matrices must add a stage between the reduce-scatter and the update. Giving a
matrix one owner can't replace that: under tensor parallelism no rank computes all of its gradient.
That stage isn't built, since no rule would use it yet.
