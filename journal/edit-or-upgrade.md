# Telling an edit from an upgrade

**The problem.** A run's script must resume it after an upgrade, and an edited one must not. Both give another graph. Release 0.3.0 took any
difference in versions for the upgrade, and a new release would have made that so for every imported run.

**The choice.** Repeat the old trace wherever that can be done, and compare only where it can't.

| The run's graph came from | The script is accepted if |
|---|---|
| these libraries | it gives that graph |
| samebits 0.3.0, with this PyTorch and transformers | it gives that graph with this release's fixes turned off ([mending.py](../src/samebits/nn/mending.py)) |
| other libraries | the same lines of the user's call PyTorch, and both graphs hold the same numbers, tables and comparisons, and give the same results ([recapture.py](../src/samebits/job/recapture.py)) |

- The old trace is made only for a run whose sources lack `mended`, and only once the new graph has turned out to differ. Otherwise adding a
  dropout to an LSTM would pass for the old release's loss of it.
- The check against PyTorch was the first idea for the last row. It turns dropout off, starts from the very weights at which a KL term is 0, and
  refuses an unedited module whose old graph was wrong. Two of our own graphs can be compared with dropout on and disturbed weights.
- Runs of 0.3.0 recorded no lines. For them an edit can still pass in the last row, if it changes no number, table or comparison, and nothing on the first 256 rows, or as many as a large model affords.
- A fork of an unedited model keeps its parent's trace, so that adding a metric changes no digest. That release's trace can't show an edit that it
  would have lost, so the fork warns, and takes the new trace if the old one computes something else. If the checkpoint doesn't fit the new trace,
  the fork gets every fix but those that change its parameters, or is refused.

**Measured.** [tasks.py](experiments/idiom_sweep/tasks.py) imports 269 pairs of transformers' families and tasks. The 231 that matched PyTorch in
0.3.0 still do, each with the same graph, with the fixes on and off. Of the 8 that ended in a traceback, 1 matches and 7 are refused.

Unedited modules of 0.2.0 are refused, with the advice to use `stored_job`, where 0.3.0 changed their import: T5, `binary_cross_entropy` and `relu6` are among them.
