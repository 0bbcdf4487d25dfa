# One job a folder, and what could not be removed

## The problem

The Python source had grown from 44,198 lines to about 49,100, and folders had come to import each other. The import check allowed it for two pairs,
`runtime/` with `tensor_parallel/` and `transport/` with `system/`. S3 was in `transport/`, export was in `inference/`, and `state/` held no state.

## The folders

| Problem | Options | Choice |
|---|---|---|
| `runtime/` lowers layers with `tensor_parallel/`, which writes calls with `runtime/`'s builder | make `tensor_parallel/` a part of `runtime/`, or move what both use below them | `calls/`, since a reader looks for tensor parallelism at the top |
| pipes between processes use the TCP links' frames | give pipes frames of their own, or move them | `transport/pipes.py` |
| `state/`, `store/` and `trained/` sound alike | | `results/` is what a step yields, `store/` what a run keeps, and `trained_model/` its weights read back |

The list of layers in `pyproject.toml` is now exhaustive and has no such pairs, so a new folder or a cycle fails the check.

## Looking for what to remove

We guessed that 2,500 lines were dead or written twice. That was wrong by an order of magnitude. `vulture` found one function that could go, `elementary.erf`. The rest of its list is public, or is called
by a library, a test or a benchmark. A search for optional arguments that no caller passes, outside `nn/`, `models/`, `data/` and `cli/`, found eight functions, and repeated runs of four lines were nearly all signatures.
Coverage was not measured. What was really there twice:

- Three forward-only programs, for prediction, scoring and finding targets. `Forward` now gives the values of any nodes.
- The choice of ranks and hosts, in `replay` and `inspect`, and their options.
- The lists of public names.
- The loop that writes a checkpoint's shards. The reference and forks now use the ranks' `Snapshot`.

`Mesh` also carried the machine's load and the pipe to the rank's parent. Those are now in `RankProcess`.
A second search, by mypy's types, found no unread member in the training, store and cluster code. A base class for the operations along an axis was tried, and made the source 6 lines longer.

These were considered and stay:

| Mechanism | Why it stays |
|---|---|
| the reference's own generation | As a job of one host it would need an agent, ports and a second process, and `train_reference` promises one process. It already shares the step loop, the shards, retention and the commit protocol. Not built. |
| a replay's local ranks, beside its scratch runs | A scratch run writes a whole checkpoint, which a replay on one machine doesn't need. |
| [held shards](recovery-from-memory.md) | A load took 10 s with them and 29 s without. |
| [taking turns on the cores](taking-turns.md) | It gains 15% where one core is slow. |
| [the send window](send-window.md) | It halves a step on a capped link. |
| pages kept between generations | Its gain is [known only from probes](recovery-from-memory.md#memory-across-generations), so it is the first to measure, and to remove if real hosts show none. |
