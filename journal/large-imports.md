# Importing a model that no host can hold

## The problem

Importing 1B parameters took 23 GiB: the module in float32, our copy, transposed copies for the check, and a row's activations. The target is Qwen3.5-9B on 32 GiB.
No built-in model has its layers, so the import is the only route.

By my count, the check makes about 13 forward passes' worth of products. On one row of 8,192 tokens that is 1,800 TFLOP in float32, or over an hour on 8 vCPUs.
The logits, their softmax and both gradients would be 30 GiB.

## The choices

The other ways were reasoned about, and not built.

| Question | Chosen | The other ways |
|---|---|---|
| Where are the module's weights? | In a tensor subclass with no memory, which reads its file at each operation. transformers loads these with its own renamings, and its stacking of experts stays lazy. `torch.export` took them as they were. | A mapped float32 file needs 36 GB of disk on each host, even for `plan`. Meta tensors lose a user's edit without a word. Untouched real memory gives zeros to whatever reads it directly. |
| What do ranks read? | The run's own float32 copy, as before. So fingerprints stay, and a late host needs no folder and no PyTorch. | Reading the folder would halve the bytes, but each spot host would first download 18 GB, and would need transformers' conversions. |
| Who makes that copy? | One host. If it falls silent, one other takes over. | Before, every starting host uploaded every piece. |
| How does our side of the check fit? | It goes by the pipeline's cuts, forward and then backward. | |
| Which rows are checked? | 256 tokens through every layer, with the real weights, but only if a second capture at that length gives the same graph. A warning says so. | One layer of each kind on a whole row leaves most weights unchecked, and still has the logits. |

Short rows are a weaker check. They can't show a difference that only late positions have, and that leaves no trace in the graph.

## Measurements

These are single runs on 3 cores of a machine with a load of about 20 to 35 on 32. The folders are multimodal, in bfloat16, with random weights, and the rows have 8,192 tokens.

| Shape | Load and capture | Hash | The check | Peak memory |
|---|--:|--:|--:|--:|
| 1.0B | 15 s, 0.7 GiB | 4 s | 90 s | 4.8 GiB |
| 9B | 23 s, 0.7 GiB | 32 s | 671 s | 10.7 GiB |
| 4 of 35B-A3B's 40 layers, 4.4B | 9 s, 0.6 GiB | 27 s | 323 s | 7.4 GiB |

- In the last two, all tensors overlapped in one cached file of 2 GB or less, so no time went to a disk. A real check reads the folder about ten times.
- Those two were told that only 2 GiB were free, so their activations went to a file. Without that, the 9B held 6 GiB of them, and I stopped it at 13 GiB in the output layer's backward pass.
- Tests shared the cores during the 9B's first four minutes.
- The whole 35B wasn't checked. From its four layers, I expect about 45 minutes on these cores. Most of that is reading, stacking and joining the experts again in each pass.

A host that joined the 1B run with its config, after the folder was deleted, began its generation in 4.0 s, and never imported PyTorch. Its first step ended at 23 s.

`plan`, for 64 hosts of 8 cores at 360 GFLOP/s:

| Shape | Parameters | Hosts | Layout | `plan` took |
|---|--:|--:|---|--:|
| 9B | 8,953,803,264 | 31 GiB | 12 stages, TP 8 | 104 s, 0.7 GiB |
| 35B-A3B | 34,660,610,688 | 126 GiB | 8 stages, TP 8 | 214 s, 0.9 GiB |

## What went wrong on the way

- **The 9B didn't fit at first.** Its norm on each of 4 key heads held TP to 4. A host then had two replicas, and the output layer's stage needed 39.8 GiB.
  Hybrids and experts now gather such keys first. `nine_billion.toml` had hidden this, as a Llama has no such norm.
- **The 1B's first check took 502 s and 7.8 GiB.** A sweep shared its cores, and a second run, beside tests, took 207 s. A one-time change of state made the search for counters sleep for two passes,
  though the next pass had already cleared it. And each segment's program stayed alive in a cycle of references, with its weights.
- I expected the multimodal class to need a case of its own. It imported unedited.

## Still open

- A parameter that is all zeros is made random for the check, in memory. So are all parameters if a pass changes one of the module's attributes. Neither happened in these folders.
- A model with a table of positions, or with the user's own code, is checked on whole rows.
- The run's copy is float32 even where bfloat16 would be exact.

## The copy under faults

An import of 285M parameters had its first copier killed, three of the written pieces damaged, and its second copier paused until a third had nearly finished.
A backup of that run resumed at another size without the folder, and equalled the reference. The kill left hidden temporary files in `weights/`, which were still there when the job ended.
