# Checking every import against PyTorch

**The problem.** In a sweep of 596 PyTorch idioms, `from_torch` trained something else for 58, with no word. Many can't be seen in the
exported graph at all: a hook on a gradient, a counter in an attribute, a branch on the batch's size. Mending cases would never end.

**The choice.** Before a new run's first step, both sides compute on the run's first rows, and a difference is a refusal
([reference/imports.py](../src/samebits/reference/imports.py)). Guards refuse what one step can't show, such as a counter that acts at step 100
([guards.py](../src/samebits/interop/pytorch/guards.py), state.py).

| Question | Chosen | Why not the other way |
|---|---|---|
| When | when a run starts or forks | In `Job`, every host would repeat it at every restart. The price is a snapshot of the module's attributes, since a script may change them. |
| The job's batch size | one more export at that size, compared node by node with the two small ones | PyTorch can't run a real batch of a large model on one host. |
| Gradients | each is multiplied by 4 random vectors, and freed | Two whole sets are 16 GB at 2B parameters, beside 16 GB of weights and their copy. |
| Which host | the first to create a file in the store; the others wait while it changes | If that host fails or falls silent they all check at once, since taking turns would multiply the wait. |
| Activations | past a quarter of the free memory they go to a temporary file | Checkpointing would need to know the module's blocks, and runs its code twice. |
| Dropout and 16-bit casts | turned off below autograd, in a dispatch mode, which also refuses dropout after `eval()` and casts in a float32 run | Patching `F.dropout` misses `MultiheadAttention` and `LSTM`. |
| `self.training` | a branch is refused: by its values, and in the user's own modules by a second export | The right value needs a second graph in every stored run. |
| Weights that are all zero | random for the check | A zero head makes every earlier gradient zero, right or wrong. |

**Tolerances.** The first guess, 0.3% of each gradient's norm, holds for small models. SmolLM2-135M's worst gradient is off by 0.11% on a row of
128 tokens, 0.20% on 512 and 0.54% on 2,048, while its loss is within 2e-6. So large models get 2%. Past the tolerance, PyTorch runs again with
every product disturbed by 1e-6, and 20 times that change is allowed too. This is for gradients that are nothing but rounding, as when a
student starts equal to its teacher.

**Cost,** with 4 threads on a machine whose 32 cores were all busy, one run each:

| Model | Tokens in a row | The check | Peak memory of the process |
|---|---|---|---|
| SmolLM2-135M | 128 | 9.8 s | under 3 GiB |
| SmolLM2-135M | 512 | 18.5 s | under 4 GiB |
| a 2.03B Llama with random weights | 1,024 | 284 s | 24.1 GiB, of which 15 were there before |

The first form compared gradients on 2 rows and evaluated 3, and took 25 s at 512 tokens. About 4 s is the extra export.

That form also took over 200 s at 2,048 tokens. Now one pass of ours serves both modes, a budget of operations sets the rows, only a
sample of the output is compared, and spilled activations are read back instead of mapped. These changes were measured only together,
one run each, on shared cores:

| Model | Tokens in a row | Cores | Load on 32 cores | The check | CPU time | Peak memory |
|---|---|---|---|---|---|---|
| SmolLM2-135M | 128 | 4 | 18, and 51 | 9.4 s, and 10.0 s | 22 s | 2.5 GiB |
| SmolLM2-135M | 512 | 4 | 51 | 29.9 s | 57 s | 3.0 GiB |
| SmolLM2-135M | 2,048 | 2 | 27 | 50.9 s | 89 s | 6.5 GiB |
| SmolLM2-135M | 2,048 | 4 | over 50 | stopped after 75 s, with the import | | |
| a 1.98B Llama with random weights, told that its host has 31 GiB | 2,048 | 3 | 18 to 62 | 513 s | 952 s | 21.9 GiB |

A profile found two small wastes. PyTorch's stack traces took 0.65 s of each 4.1 s export, and two copies of the logits about 2.8 s at 2,048 tokens.
Without them, for SmolLM2-135M and a batch of 8, on cores that were mostly idle when each run began but were not reserved:

| Tokens in a row | 8 cores | Runs | CPU time on 1 core |
|--:|--:|--:|--:|
| 128 | 8.4 and 8.9 s | 2 | 15 s |
| 512 | 8.2 and 11.0 s | 2 | 24 s |
| 2,048 | 24 to 39 s | 6 | 86 s |

So the aim of 15 s is missed for long rows. At 2,048 tokens PyTorch's own products and attention took about 13 s, our passes 6 s and the export 3 s.
A shorter row would check another graph than the one that trains. PyTorch's threads suffer most from neighbours: with a load of 50 on 32 cores, before these
changes, the three took 47, 96 and 98 s.

**False alarms on the way.** Refusing `is_compiling()` in every frame refused Llama, whose kernel wrappers ask it: installed packages are now
exempt, and the comparison covers them. Exporting a bfloat16 module after its weights were widened gave other nodes. Export leaves fake tensors
in attributes that `forward` sets, so the snapshot must come before it.

**From an import to its first step.** The goal is 10 s at 135M, and it is missed. For SmolLM2-135M with 8 rows of 128 tokens, on 3 cores of a busy machine,
one run each, it fell from 56.6 s and 2.5 GiB to 34.9 s and 2.2 GiB. Sampled profiles on one thread give each change's share:

| Change | Before | After |
|---|--:|--:|
| A named tuple's constructor no longer counts as the user's code, so an import is traced once each time | 6.9 s of traces | 1.9 s |
| The search for changing state passes over empty containers at once | about 8 s | under 1 s |
| An export compiles no Python for its graph | 3.1 s | not seen |

Four exports are now 17 s of the 46 s before the ranks start, on that thread. Two of them only give a verdict, and could run in forked processes. I left that, since the process has threads by then.
Reaching 10 s would take exporting one layer of each kind, which needs a proof that the others are alike.
A tiny Qwen3-Next on 8,192 tokens took 16.7 s to check before these changes, and 14.2 s after. Pieces of 1,024 or 2,048 tokens for the delta rule gave 14.0 and 13.9 s, so they stay at 256.
Large models are now checked on [shorter rows](large-imports.md).

**The other families.** `experiments/idiom_sweep/sparse_and_hybrid.py` tried 94 model types with experts, latent attention or layers with a state, at tiny sizes.
47 pass the check, take LoRA and decode, and `mimo_v2_flash` now decodes in a test. 24 are refused, for a scan, a sparse indexer, complex rotary steps or their own routing.
8 train but can't generate: `doge`, `ergo`, `granitemoe_swa`, three `inkling`s, `minimax` and `recurrent_gemma`. The script couldn't shrink the configs of 14.
