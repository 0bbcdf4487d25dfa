# First use

The library was tried from the README and docs alone, with the habits of PyTorch. Times are probes on
a shared machine under heavy load.

## What was tried

- `make demo` in a fresh clone (55 s, install included), and a wheel and a git URL in fresh environments.
- The tour's commands, a Jupyter kernel with PyTorch loaded, the bar and Ctrl-C in a terminal, a user
  without rights, paths with spaces, brackets and `$`, a run folder that held other files, and `| head`.
- Fine-tuning SmolLM2-135M-Instruct, then `eval`, `generate` and `export`.
- Some 20 ported models: attention by hand with masks, grouped keys and rotary positions, a prefix,
  smoothed, focal, capped and z-losses, distillation, autoencoders, a recurrent net, gated experts, a
  tabular net, a PyTorch dataset, and LoRA on distilgpt2. Each ran 4 steps in both precisions at TP 1,
  2 and 4, and gave the reference's digests.

One LoRA run seemed to differ. A time limit had sent it SIGTERM, so `train` had returned with no steps.

## Equal digests don't mean the right model

The worst finding had equal digests everywhere. Weights were matched by path, so wrapping
`attention.query` for LoRA renamed its weight to `attention.query.base.weight`. That weight then
started from random values, frozen, and nothing said so. Removing a block likewise gave each later
block its neighbour's weights, and leaving out `weights=` trained from nothing.

| Option | Verdict |
|---|---|
| Refuse when a published tensor goes unused | refuses a new head or fewer layers, and still allows no LoRA |
| Guess from names and shapes | an adapter of the layer's own shape is ambiguous |
| Store a map from new names to old | it decides bits, so it belongs in the spec, whose format is frozen |
| Published parameters keep their names | chosen: the stored graph already says which tensor is which |

A job is now refused if a published parameter would go without its values, if two parameters share a
name, or if nothing can be trained, as when the adapters are frozen with the rest. With adapters that
start at zero, distilgpt2's first loss is now the plain model's, 6.279384. Before, it was 6.116951 on
the same random tokens, which looked just as plausible.

## Other results that were wrong without a message

| Written | Did | Now |
|---|---|---|
| `x ** 0`, `x ** 17` | NaN for negative `x`, through a logarithm | products |
| `x ** 1.5`, as in a focal loss | a NaN gradient at 0 | 0 |
| `ids.expand_as(x)` | made integers floats | keeps the type |
| `LayerNorm((3, 4))` | normalized the last axis only | refused |
| `weight.data = values` | nothing | refused |
| `Parameter(np.array([1, 2]))` | took the values for a shape | refused |
| `x.view(8, 2.5, 2)` | rounded down | refused |

## What stopped a port

Missing names were the commonest stop. Those that compose from existing nodes were added, among them
`gather`, `expand`, `repeat_interleave`, `norm`, `ignore_index`, `label_smoothing` and a binary loss.
For others, such as `.to` and `self.training`, the error says what to write instead. A PyTorch function
used to answer "must be Tensor, not Tensor".

Two losses could be added only if their masks were one object, which `mask.view(-1)` written twice is
not. Masks are now compared by how they were computed. A model with its own loss could neither predict
nor generate, so `nn.output` marks the tensor.

The advice for a dataset that can't be pickled was to open its files at the first read. That can't
work, because `Job` reads row 0 to learn the fields.

## Left as it is

- `ignore_index` is not -100 by default. That would change the graph of every stored model.
- Only dropout draws random numbers, so a variational autoencoder takes its noise from the data.
- Losses with different masks can't be added, because a step divides once.
- A parameter can't start from an array. The stored graph has three kinds of initializer, and a
  fourth would be one that released readers refuse. The error suggests adding the array to zeros.
- `export` doesn't merge adapters.
- After SIGTERM, `train` returns, and a script goes on unless it checks `reason`. Ctrl-C once did the
  same, so a sweep went on to its next run; it now raises.
- `train | head` ends training without a checkpoint, as a crash would.
- A mistyped run such as `eval runs/typo` is looked for on the hub, because it has the form of a model's name.
