# Finding the design from the README

Can someone who knows Megatron and DeepSpeed find the four central mechanisms? **This was a language model's reading, not a
person's.** It had written none of the code, and read the style guide only after finding all four. It reads whole files at once, so the
hops say more than its time would. A hop is one page or file opened after the README, on the shortest path that the reading showed.

| Mechanism | Hops to find it | Hops to explain it | Path |
|---|---|---|---|
| Row-parallel all-reduce | 2 | 5 | architecture, `linear.py`, `collectives.py`, `builder.py`, `tcp.py` |
| Gradient reduce-scatter | 2 | 5 | architecture, `reduce_scatter.py`, `worker.py`, `assignment.py`, `partition.py` |
| Sharded update | 2 | 5 | architecture, `sharded_optimizer.py`, `worker.py`, `all_gather.py`, `optim/optimizer.py` |
| Manifest's commit | 2 | 5, with a search | architecture, `commit.py`, `log_writer.py`, `leader.py`, `store/log.py` |

## What the reader understood

1. **The row-parallel all-reduce.** `row_parallel` in `tensor_parallel/linear.py` calls `split_product`, which hands each rank's partial
   products to `all_reduce` in `collectives.py`. That adds them in a fixed tree over the grain's slices, and then the bias, in shared memory
   or by `MeshGroup.all_reduce` over TCP. On one host, `_pooled_product` may gather the inputs instead, with the same bits.
2. **The gradient reduce-scatter.** `ReduceScatter.run` in `zero/reduce_scatter.py` waits for backward to fill each bucket. A relay rank
   on each host adds that host's subtrees of the batch and sends each owner its rows. The owner adds those and its own host's, in the tree's order.
3. **The sharded update.** `Worker.step` all-reduces the loss, count and norm, so that every rank makes the same `Decision`.
   `ShardedOptimizer.update` in `zero/sharded_optimizer.py` then checks, updates and digests the rank's own master weights and moments, a
   bucket at a time. Each bucket's all-gather starts at once.
4. **The manifest's commit.** Once every host has reported its shards, the leader runs `commit_protocol` in `store/commit.py`, through
   `LogWriter.commit`. `write_manifest` checks the set of shards and stores the manifest, which counts for nothing yet. The commit is
   `RunLog.append` of a `Saved` entry: it creates the log's next file, which only one writer can do.

## What got in the way

The architecture's table of Megatron's names and the numbered comments in `Worker.step` helped most. None of the 284 local links in the README,
the docs and the journal's index was dead.

| Obstacle | Done |
|---|---|
| The architecture said that owners receive subtrees "directly". They come through a relay, a word that no page of the docs had. | It names the relay. |
| It said "there is no ring", and `zero/` has a ring, which is a buffer. | It says a ring of ranks. |
| It led to `commit.py`, but not to the leader's driver or the atomic write. | It names both. |
| `linear.py` didn't say that it only appends calls, or that a row-parallel weight is PyTorch's transposed. | It says so. |
| `split_product` began with a speed trick that has no all-reduce. | That is now `_pooled_product`. |
| The shared-memory `all_reduce` shows no barrier, since a later pass adds them. | A comment. |
| "Node", "use", "piece" and "working copy" weren't defined where they were met, and neither `zero/` file said where to start. | Docstrings. |
| `run(step, steps)`, `by_time`, `leaving` (in the protocol, a host that quits), `_plan_finish`, `_settle`, `private` | Renamed. |
| Booleans as numbers: `range(not downcast, ...)`, `slots - (not downcast)`, `'early ' * early` | Written out. |

These were left, because others held the files or the change was too wide for the time:

- `Builder.share` is a count of leaves, `shares` a boolean, and `shared` an allocator. `all_reduce` uses all three.
- `runtime/` still says "member", `seat` and `sink`, which the index lists as old words. `assignment.py` says "stack" and `passes`.
- `commit_protocol` is a generator that two drivers interpret by the type of what it yields. `write_manifest` takes a `Manifest`'s
  fields one by one, and builds it again.
- `ShardedOptimizer.__init__` allocates, aliases and indexes in one 40-line body, and `update(bucket, None)` doesn't update.
- `_pooling_pays` has a cost formula in `lines`, `down` and `over`, with no derivation.

## A second reading, before release 0.7.0

Another language model, which had read none of the project, looked for five things from the README alone. Hops are counted as above, but with the wrong turns.

| What happens | Where | Hops | Wrong turns |
|---|---|--:|---|
| A lost host's shards get new owners on the fleet's step. | `Owners.replace_the_gone` in `fleet/table/owners.py` | 3, and a folder's listing | The architecture led to `changes.py`, which only changes the members. |
| A checkpoint is committed. | `commit_protocol` in `store/checkpoints/commit.py`, through `RunLog.append` | 1 | none |
| A saturated integer sum is redone. | `next_try` in `optim/quanta.py` | 2, and two searches | Neither the README nor the architecture mentioned a second try. `quanta.py` was a guess, and its callers took a search. |
| A replay compares a digest. | `compare_steps` in `audit/recomputing.py` | 2 | The README led to `replay.py`, which compares nothing. |
| `score` spreads its rows over hosts. | `spread` in `inference/spreading.py` | 3, and a folder's listing | The guide names no source, and the architecture only the folder. |

The architecture now names all five functions, each with a link to its file. No fresh reader has tried that version.
