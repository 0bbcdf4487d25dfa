# Sweeping combinations of features

Each feature had tests of its own, and few of them had two features at once. `tests/combinations` draws a job from
all of them by a seed, and takes it through a resume, a rewind, a fork, the audit commands, `eval`, `generate`, `score`
and `export`, each in a layout of its own. Every field of every step must equal the plain interpreter's. Three seeds
run with the tests, in about 35 CPU-seconds. `python -m tests.combinations.sweep FOLDER SEED...` runs others.

No layout that samebits chooses changed a bit. Reading the code with pairs of features in mind found more than the seeds did:

| Combination | What happened | Found by |
|---|---|---|
| LoRA and `nn.metric` | a `ValueError`: the metrics' nodes kept their old numbers | reading |
| LoRA's dropout and `nn.metric` | masks were named by node, so a new metric would have changed the training | reading |
| packed documents and `eval RUN FILE` | the file's tokens attended across documents, so its loss was not the log's | reading |
| packed documents and text, as a held-out set or a source | refused, for lack of a `documents` field | reading |
| another `precision` for an imported model | the refusal listed the same fields twice | the sweep |
| a lone replica with several stages | a wrong gradient, with no error | the sweep |

The last looked like a fault of LoRA in int8, since that seed had both. It was the sweep's own random stages: a lone
replica sums in place, and the balancer never gives it more than one. `Worker.adopt` now refuses them.

At first hardly any seed handed layers over, because a tiny model has one bucket and so no cut, and the balancer rests
between searches. The sweep now makes buckets small, draws new stages after every step, and prints each hand-over.

A ramp and a loss that sums its rows stay as they are: the graph is traced once, so the sum is scaled to the full batch.
The config's page says so.
