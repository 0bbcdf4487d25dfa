# Importing PyTorch modules

Ten of ten current architectures were refused, because each needed its own file of `nn` code. `from_torch` captures a module with `torch.export` and records it through `nn`,
so an imported model is an ordinary graph, and nothing below `models/` knows of PyTorch.

## Finding the batch

Our tensors keep the batch on axis 0, and no operation mixes rows. An exported graph has only sizes. `nn.MultiheadAttention` moves the batch to axis 1 and merges it with the heads, and
transformers indexes its masks with `arange(batch)`. The first three options were rejected on paper, and not built:

| Option | Why not |
|---|---|
| export at the real batch size | a batch of 8 can't be told from 8 heads |
| a symbolic batch size | puts arithmetic on sizes into the graph, and the module's guards on them can fail |
| one export at a large prime size | finds the axis, but `x * (1 / len(x))` would silently keep the prime, and a loop over rows would take minutes |
| **exports at 2 and at 3 rows** | chosen; it doubles the time of capture |

Side by side, the two show which axis and which numbers grow with the batch, and a number that is not proportional to it or to its inverse is refused. SmolLM2-135M, with 30 layers at 2,048 tokens, took
12 s from module to `Job` on a busy machine.

A value is then one row's share of a tensor, and views only note where its axes went. So `view(B, T, H, -1).transpose(1, 2)` and its inverse around attention record no node. That matters twice: a reshape into
key heads would cap TP at their number, and a transposed position axis would bar generation.

## Constants

Masks and tables are folded with NumPy's exactly rounded operations and our elementary functions, never by running PyTorch. A buffer was computed by PyTorch before we see it, and the last bit of
its `pow` may depend on the processor. Buffers that are plain rotary frequencies to within 2e-6 are replaced by ours. Others are taken as they are, and hosts that disagree are refused.

## Changes in place, and operations that we lack

`run_decompositions` would remove mutation and rare operations at once. We didn't try it, because it traces the whole graph again, and we would have had to prove that `no_grad` and `detach` survive that. The reader follows writes through
views itself, in about 30 lines, and decomposes only single unknown operations. A decomposition is kept only if we have all its parts, so that a refusal names what the user wrote.

## Starting weights

A module's weights exist only in memory, and a replay from step 1 needs them, so the run stores them in hashed pieces. The index says where each parameter lies in the source, and its hash is in the spec.
That costs one more float32 copy of the model in the store. It lets a run resume with no PyTorch, and lets `state_dict` undo transposes and join fused layers.

## What went wrong

- Export's own stack traces hold only frames named `forward`, so a refusal pointed at the call of a helper function and not into it. A function mode now notes the innermost line.
- Export keeps an `autograd.Function`'s forward and drops its backward, so a straight-through estimator would have trained with a wrong gradient and no message. The same mode refuses it.
- OLMo 2 normalizes queries over all heads, which gathers them, and attention then ran whole on every rank. The queries are now split again if the values are.
- Cohere's interleaved rotary step reshapes the last axes of a transposed tensor. Putting all axes in order for that barred generation, so now only the axes that change are.

## Results

Small random models, against PyTorch's float32 loss and gradients to 1e-4, with equal bits at TP 1 and at the largest degree:

| | transformers' classes |
|---|---|
| agree, and can generate | Llama (also with YaRN), Mistral, Qwen3, Gemma 3, OLMo 2, Phi, Phi-3, GPT-2, GPT-Neo, GPT-NeoX, GPT-J, GPTBigCode, OPT, Falcon, StableLM, Cohere, Granite, StarCoder2 |
| agree, with attention as separate operations | Gemma 2 (soft cap), BLOOM and MPT (ALiBi), T5, and BART's cross-attention |
| agree, as classifiers | BERT, RoBERTa, DistilBERT, ALBERT, ModernBERT, ViT, Llama |
| refused | Mixtral (sorts tokens across rows), Mamba (grouped convolution), DeBERTa's classifier (branches on its labels) |

An imported Llama has the same nodes as ours but for its loss's mask. With width 512, 6 layers and 8 rows of 512 tokens, and from the same weights, the two logged the same losses and gradient norm.
Seconds a step on 4 ranks, as the median and range of 8 alternating runs, on a busy machine whose noise is larger than any difference:

| | imported | ours |
|---|---|---|
| bf16, TP 2 | 0.89 (0.71 to 1.52) | 0.76 (0.65 to 1.11) |
| fp32, TP 1 | 1.45 (1.17 to 2.13) | 1.31 (1.22 to 2.72) |

That doesn't settle it, so we also took the CPU time of the single-process trainer, for one row in bf16, as the median of 24 steps. One trainer of each gave 0.556 s imported against 0.475 s. Two of each, stepped in
random order, gave 0.495 and 0.524 s imported against 0.494 and 0.503 s, and their fastest steps were 0.423 s and 0.424 s. The imported graph has 10 more nodes, all on the targets, and the same activation memory.
On an idle machine, three pairs in bf16 at TP 2 [differed by -0.4%, 1.3% and 1.0%](benchmarks-of-0.2.0.md#an-imported-model-and-lora), so the gap was noise. Those runs were cut off before their fp32 pair.
One fp32 pair on the busy machine gave 1.34 s imported against 1.31 s.
