# Replaying held-out passes

A replay gave `equal` for a run whose log had a wrong held-out loss. To compare such a loss, a replay must know which rows it is of. The spec doesn't say: a restart may bring other held-out files or another `eval.batches`, and an amendment may change either. A wrong guess would accuse a sound run, which is worse than not comparing.

Only the last option was built, and none was timed.

| Option | Result |
|---|---|
| Score with the run's present settings | It accuses any run that was restarted with others. |
| Score only the kept checkpoints, as `eval` does | Most scored steps have no checkpoint. |
| Give each step its own sets | That is easy in one process. But a replay's hosts run an ordinary job, whose sets are fixed, so there would be two mechanisms. |
| Cut a stretch wherever the rows change | A restart's checkpoint is usually gone by then, so each cut would have to save and load the state. |
| Make each choice of rows a named set of one job | Chosen. Every layout and the fleet's step already score named sets. |

The rows of a step are those of the generation that committed its record, with the amendments that the step has. A set is used only if it has the recorded fingerprint. It is named by the fingerprint of its rows, so a result in a used scratch store can't be taken for another set's. The period is the greatest common divisor of the scored steps, and likewise for norms. So a stretch with several choices of rows scores all of them each time, and one with periods of 100 and 101 scores every step.

Where the log doesn't settle the rows, the receipt says `not_compared`. That is so for releases up to 0.3.0, for restored steps, and for the hosts' own files after an amendment has cut them anew.

One wrong guess: that every generation records `versions`. The reference trainer's have none, so its steps count only from 0.7.0 on, which records `release`.

A second wrong guess was that every generation records its held-out data. A trial of restarts showed a sound run accused: a script had brought other held-out data, and the log still named the first. Such hosts now record their fingerprints as `scripted`. After a restart by an earlier release, and for a class that only states its fingerprint, a loss that is equal counts as compared, and one that differs as not compared.
