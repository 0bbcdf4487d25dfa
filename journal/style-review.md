# A review of the source's style, by a model

A model that had written none of the code read it for one word to an idea, one job to a file, and each piece of logic written once. No person checked
this review. It read `data/`, `store/`, `inference/`, `audit/`, `cli/`, `api/`, `nn/`, `graph/`, `reference/`, most of `models/` and the spot checks. Of the other
folders it read only recent changes, and it didn't read the C. Scripts listed repeated lines, unused names, classes with one name, and refusals of one sentence.
No change moves a bit or a public name.

## Fixed

| Found | Now |
|---|---|
| The trace guide explained a column, `buffer wait`, that no trace had: the code called it `gradient wait`. Two other columns weren't in the guide. | The code has the guide's name, and the guide has the others. |
| `job.py` imported `inference` inside a function, by an exception to the import layers. It also both defined `Job` and read config files. | See below. The layers have no exception. |
| `score` had its own copies of `prepare`'s two rules for which tokens are targets. They must agree, or a score isn't the trained loss. | `in_turns` and `prompt_tokens`, in `data/encoding.py` |
| Written three to five times each: whether a folder has a run, whether a layout is on one host, a host's part of a checkpoint, and the options of `eval`, `score` and `generate`. | `has_log`, `Layout.on_one_host`, `checkpoint_part` and `model_options.to_run` |
| Two classes each were named `Named`, `Part`, `Contents`, `Phase`, `Total`, `Published`, `Entry`, `Event`, `Span`, `Rows`, `Index`, `Group` and `Member`. | Each says what it is, as `TokenizerName`, `CheckpointReader` and `StepRange` do. |
| A sweep was both a full set of spot checks and the deletion of old checkpoints. A lane was both a pipeline's slot and a queue of requests. | The second of each is garbage collection, and a queue. |
| Private words: sink, coder, member, `shape` for a layout, and a `Path` that wasn't pathlib's. | accumulator, tokenizer, rank, layout and `StrPath` |
| `train.precision`, `train.gradients`, `layout.recompute` and `[trace]` are off by default, and the code didn't say why. | Each says what it gains, why it is off and when to turn it on. |
| Thirteen refusals said what was wrong, but not what to do. | They say both. |
| Four `assert`s narrowed types. None guarded input. | There are none. |
| `export` checked, described and wrote in one function. `Trained` was built from unpacked tuples, by position. The importer tested for a count with `x != x`. | Three functions, keywords, and `is_count`. |

## The import cycle

A job can start from another run's weights. Those were read by `Trained`, which also opened configs and published models, and for that it made jobs.
Three ways out were considered, and only the last was built:

- Pass `Job` a function that reads runs. But users call `Job(weights="runs/a")` themselves, so it would need a default, which is the same import.
- Move `Job` above `inference`. But `reference`, `training` and `layout` need it, and `inference` needs `training`.
- Notice that reading a run needs no job, and that the store needs none either. So `trained/` and `store/` now lie below `job/`, and only the functions
  that make a job stay in `inference/opening.py`.

## Suspected, and sound

Muon's last stage passes one array to the SGD kernel as both velocity and gradient. `-0 * 0 + -0` is `-0` where `+0 + -0` is `+0`, so a weight of `-0` seemed
able to change. It can't: the kernel flushes a tiny velocity to `+0`. All 64 pairs of eight zeros, tiny and ordinary values gave equal bits, with and without decay.

The scripts found no unused function, and no comment that tells history.

## Left

| What | Why |
|---|---|
| `nn/tensor.py`, `cluster/protocol/leader.py` and `arithmetic/oracle.py` have 420 to 431 lines. | Each has one job. A cut would pass much state between two files. |
| `kernels.watch` sets a mutable global. | Like `configure`, it holds for a whole process, and kernels are bound in several threads. |
| The formulas behind `editions.before(2)`, and the tokenizer's rules 1, are kept for older runs. | A stored run must resume to its own bits. They make `nn/tensor.py` the hardest file in `nn/` to read. |
| `replay` and `prepare` are about 100 lines each. | About a third of each is its signature and docstring. |
| About twenty names are still those of two classes, such as `Linear` (a layer, and its operation), `Bucket`, `Block`, `Place` and `Saved`. | Most are the field's word for both, or are public, or name a stored entry. |
| Optional text is often written as `"text" * condition`. | It is terse, but consistent, and in some 35 places. |
| `LayoutWishes` and `wishes` are private words for settings. `Share` is a mixture's source, and "lanes" are also a vector's. | They reach many files that were being changed at the time. |
| The optimizers' rules repeat one signature, each kernel repeats its NumPy definition's, and Llama and GPT-2 have alike blocks. | The first two are interfaces. Each model should read by itself. |
| Some refusals are still one sentence, such as "There is no folder X." | The remedy is plain from it. |
