# Leaving out padding

A step whose rows were 90% padding took as long as a packed one: 4.22 s against 4.33 in release 0.4.0. The goal was 70% of a packed
batch's tokens a second. [The reference page](../docs/reference/layout.md#padding) has the rules and the argument.

## A new name, or no bit changed

| Option | Result |
|---|---|
| A name in the spec that cuts each leaf at its last target | Not built. It would cover hybrids, int8 experts and stages, but no default or stored run would gain. |
| Skip, and take the padding to be finite | Rejected. A step that fails only in its padding would then depend on the micro-batch. |
| Trace the model again at each length | Rejected. A stored run has only its graph, and a model's code may read the length. |
| Rewrite the stored graph, and prove the padding finite | Chosen. |

I expected int8's blocks to be the hard part. They only round a length up to 128. The hard part was `0 * infinity`: nobody can see that
a value is finite without computing it. But every norm resets the bound on magnitudes, so a limit on the weights is enough. It comes to
1,024 for Llamas of 2B and 10B. A rank checks 9.8 GB of weights a second, and a TP group shares the work. I didn't look at how
large published models' weights are. One beyond the limit silently gets whole rows.

Nodes of the data alone keep their length, and are sliced where they are read. So the label shifts, masks and rotary tables of imports
needed no rule. Dropout's counters were the only change to a lowering. The reference computes everything, and is the oracle.

## Each lever by itself

Seconds a step, with 0.4.0 and the new code in turn, and equal digests. The machine's load was 50 to 130, and equal runs differed by a quarter.
[benchmarks.md](earlier-benchmarks.md#padding) has the commands. The lengths and thresholds were chosen before any of these runs.

| Rows | Lever | bf16, tree, 3 ranks | int8, integer sums, TP 2 |
|---|---|---|---|
| packed, with a mask | none | 4.33 to 4.28; 5.68 to 4.96 | 6.12 to 6.48 |
| 90% padding | the row's end | 4.22 to 0.63; 5.14 to 0.60 | 7.09 to 0.95 |
| 80% prompt | the output layer | 4.14 to 3.60 | 7.62 to 4.99 |
| log-normal lengths | both | 4.25 to 1.23 | 7.24 to 1.93 |

So 90% padding reached 70% and 87% of the packed rate in bf16, the second against a slow packed run, and 68% in int8. The goal is met
barely or not at all. A tenth of a row is rounded up to an eighth, which alone costs a fifth. More lengths would mend that, at 0.3 to
0.9 s and 5 MiB for each program of a model with 32 to 40 layers. A packed pass pays 45 to 100 µs to look at its mask, and a model with no mask nothing.
No real chats were at hand, so the log-normal lengths stand in for them.

Gathering only the targets' logits would also serve chats with many turns. It wasn't built: the losses would have to return to their
places for the row sum, which hides the loss from the pass that chunks it.

## Balance

On log-normal rows, three hosts of one rank took 2.97 s a step with the tree, and 1.52 with integer sums. Three ranks on one host, which steal work, took 1.16.
The tree's balancer took long rows for slow hosts, and gave equal hosts 6, 4 and 2 rows, and later 2, 3 and 7. It now gets each host's seconds for rows of
the step's mean cost, by the programs' products. Seven of eight steps then had 4 rows on each host, against one of eight. The rate went from 1,445 and 1,649 tokens a
second to 1,877, which is within the noise.

## Two wrong answers, found before any release

The first rule took any mask with two axes for `[batch, length]`. A model that folds pairs into axis 0 has such a mask, and its digests differed
from the reference's: in fp32 with 100 tokens, in int8 with 300, and with dropout at 128. The check on a leaf's lanes and blocks looked only at `leaf_rows`.
Now axis 0 must be exactly the batch, or whole rows are computed.

A node may read one whole tensor twice, as attention does when its keys and values are the same projection of float features. Each reading got a slice,
in the inputs' order, so backward added their gradients in the opposite order. With a third gradient, that changed bits. The slices are now made last input first.

## A search for a third

Both were found within minutes, so someone who hadn't written the rules drew random models (`tests/runtime/test_padding_in_random_models.py`). They mix dropout,
every option of attention, experts with both kinds of balancing, flips, cumulative sums, reductions over the row and prefix masks, under ten losses. None of 1,529 shortened models changed a bit. Nor did 309 through whole workers, or 740 with weights at the limit.
The test's 48 seeds do find the second bug when its fix is undone, and they fail when every operation is taken to read no later token.
A preference loss, a prefix mask and rotary positions from a cumulative sum of the mask all get whole rows.

## Hybrids

The delta rule's state has no bound from magnitudes alone, so hybrids first got whole rows. It has one from two more facts that the graph shows. Signs show that a log-decay is at most 0 and a beta at least 0,
and a norm with no gain gives a key's length. A token then can't stretch the state, which grows only by its value and by rounding.

Qwen3.5 takes the `exp` of a weight, so its limit is only 32. The limits are now all powers of two, since powers of four would have given 16. I had no published weights to hold against that limit.
An integer mask counts as up to 2^31, and LFM2 multiplies by it three times, so it needs a bool one.

A hybrid of four layers with a stream of 1,024, in `int8-full`, on a row of 4,096 that is 90% padding: a pass took 0.71 and 0.74 CPU seconds, against 5.6 and 5.7 for the whole row, with equal gradients.

## Open

- **Assigning by length.** A step still waits for the host with the longest rows. Claims go in row order, not longest first, and a claim's pace isn't corrected for length.
- **Stages.** Before any stage shortens a pass, all stages' weights must be known to be within the limit. Owners could check what they write, and all-reduce that before
  the step is allowed. Frames would need a length. Kept leaves hash their frames, so a leaf must get the same length in every generation, even where a host reads its kept copy early.
- **Experts in int8.** Leaving out their padding really changes bits, so it wants the name in the spec.
- **Preference losses** sum over the row, and so get whole rows, though their data is mostly padding.
- **`plan`** doesn't count the programs' memory, and nothing tells a user that a run computes whole rows.
