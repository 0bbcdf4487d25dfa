# Inspecting a step, and a model that stays loaded

All figures are for SmolLM2-135M in `fp32`, on a machine with about ten runnable processes for each core. So they are CPU seconds
with one thread, from one run, and show only large differences. They say nothing about scaling over cores.

## Inspecting a step

The runtime fuses calls and reuses buffers, so most activations never exist in it under a name. Hooks there would need the
passes turned off, and would still see only a rank's slice. The plain interpreter keeps every node's value, whole. So the steps before
the wanted one run on ranks, as a replay does, and that step runs in the interpreter. Its loss and norm must equal the log's.

Keeping the batch's activations would take the memory of the whole cluster. Each leaf is reduced to statistics and dropped, and
`activation` computes the leaves that it needs again.

A step of 4 rows of 256 tokens took 25 s to inspect and 18 s to replay, each from the command's start. The leaves run one after another,
so a batch of a large cluster takes long. Running them on several processes was not tried.

The first NaN or infinity in the tape would often be a mask's `-inf`. So the search goes back from the loss, through values that are not finite.

A run can't take a longer `train.skip` without a fork, since the list is in the spec, whose hash every manifest and host checks.

## Short requests

Each call loaded the weights, started ranks and lowered programs, so transformers, once loaded, answered a short request 20 times sooner. That was the worst gap.
Ranks that stay alive would need a protocol for requests, cancelling and their deaths. But one prompt already ran as one rank with threads.
So `load` runs that rank's code in the caller's process, and keeps its last programs. Ranks that stay alive were not built.

`python journal/experiments/using_a_model.py SIDE`; the first of three calls, and the best:

| Task | `load` | One call each | transformers, loaded | The command |
|---|--:|--:|--:|--:|
| imports and loading | 3.3 | in each call | 7.9 | in each |
| score 1 short pair | 0.51, 0.07 | 4.9, 2.4 | 0.15, 0.10 | 4.3 |
| score 64 pairs, with prompts of 40 to 481 characters | 11.4, 11.4 | 13.4, 13.4 | 30.7, 25.0 | 15.4 |
| score a text of 6,000 characters | 4.4, 4.4 | 7.5, 5.9 | 7.5, 7.5 | not timed |
| 16 tokens of a chat | 0.81, 0.59 | 2.7, 2.7 | 1.7, 1.7 | 6.5 |

The summed log-likelihoods agree within 3 parts in a million. The first request of a new length is still slower than in
transformers, because it traces and lowers the model for that length.

`score` pads an item to a length that follows from its own, by 15 tokens or a quarter at most. Padding to the longest in a batch would need fewer programs,
but the order of a row's sum may depend on its length, and a result must not depend on the other items.
