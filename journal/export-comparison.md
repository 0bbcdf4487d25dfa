# When an export may claim a class of transformers

## The problem

`config.json` makes `AutoModel` load an export as a stock class. Up to 0.4.0, a `Job` decided whether that was true: on the starting weights, on one made-up
row, and in the process that had the user's patches. Three rounds of fixes had grown to 600 lines, and still let through a clamp that only trained weights reach, a
patch of `ACT2FN`, own positions and a classifier that pools padding. They also took the config from harmless patches. The marker for a subclass, `needs_class`, was a key
that `AutoModel` ignores.

## The rule

The export decides, by numbers. Stock transformers loads the files that are about to be committed, in a fresh process, and must give the outputs of the run's
graph in float32 on real rows. If it doesn't, or nothing can be compared, nothing is written until the user names the class.

| Option | Why not |
|---|---|
| Import the stock class again, and require an equal graph | It would also catch an edit that no row reaches. But every harmless patch gives another graph, as may another version of PyTorch, and a capture takes longer than a pass. Not built at first: see [the last section](#equal-graphs-after-all). |
| Compare on trained weights in the exporting process | That process may still have the patch. |
| Write the weights without a config, with a note | In Python a note is easily missed, and `--overwrite` would replace a model that loads by one that doesn't. |

samebits' own Llama and GPT-2 are still recognized by their graph, which needs no PyTorch. That comparison knew only the field `inputs`, which is why DPO lost its config.
It now starts from whichever tokens reach the embedding, if they are the data's own.

## What is compared

- **Outputs:** the marked output and the logits of every cross-entropy that learns. With neither, the operand of `log_softmax`. So `tanh` before a written-out softmax
  counts as an edit, and a written-out DPO loss doesn't. A temperature counts as an edit too, wrongly. The user then names the class.
- **Arguments:** the fields that the output is computed from. Which one is the mask is a guess, but a wrong one can only fail the comparison.
- **Rows:** the first version asked a script's run for its data again. That broke every `from_torch` script that ends in `export`, so a run now keeps two to eight rows in
  its sources. The price is that a run's store holds some training data.

## The tolerance

Differences as a part of the largest logit, in the tests' models and in one published one:

| Case | Difference |
|---|--:|
| 17 stock or harmless cases, with bf16 and int8 runs, merged adapters and a bfloat16 export | 2e-7 to 8e-7 |
| 2 harmless patches of a module that was cast to 16 bits | 5e-5 |
| SmolLM2-135M on rows of 512 tokens | 2e-5 to 4e-5 |
| 13 edits | 0.11 or more |

It began as 3e-4. The real model came within a factor of 8 of that, and longer rows round more, so it is 1e-3. Nothing larger than 135M was tried.

## The cost

SmolLM2-135M through `from_torch`, two rows of 512 tokens, on three cores of a busy machine. Memory is the peak that no file backs.

| Export | Seconds | This process, MiB | transformers' process, MiB |
|---|--:|--:|--:|
| float32, with the class named | 3.6 | 434 | |
| float32, compared (two runs) | 18.7, 18.9 | 674, 868 | 541 |
| bfloat16, compared | 18.4 | 863 | 1,069 |

For a tiny model it is about 5 seconds, nearly all to import PyTorch. transformers' process has ended before the graph's weights are read, and those are mapped from a temporary
file of 4 bytes a parameter. transformers maps a float32 export too, but holds a bfloat16 one as 4 bytes a parameter. So on a host of 32 GiB a model of 9B should pass in float32,
and will need its class named in bfloat16, unless that process learns to widen one layer at a time. Each side also holds a few copies of one row's logits, which are 5 GB at
8,192 tokens and 150,000 classes.

Later, both were cut. Logits are compared a few positions at a time. Where memory is short, transformers reads one tensor at a time, and each parameter moves to a mapped file. That serves float32 too,
since Linux by default refuses a private mapping that is larger than its memory. For 274M parameters in bfloat16, both processes together went from 1,389 MiB only to 972, since glibc kept the freed tensors.
With a fixed threshold for its mappings it was 400. Two tries under a real limit showed nothing: User-Mode Linux ran out of mappings on its host, and killed the process.

The source didn't shrink, as had been expected. The guesses were about 740 lines, and the comparison, the kept rows, DPO and the flag are about 900.

## Two holes that a tester found

- **One very low logit hid every edit.** With a bias of -10,000 that rules out a token, 0.1% of the largest magnitude was 10, and a subclass that moved other logits by up to 1 passed.
  A difference now counts against the highest logit, or against its own if that is larger.
- **For samebits' own Llama, the first term won.** A small cross-entropy of the Llama's logits, written before that of a second head, exported the Llama without the head. Unless the
  model marked an output, all of its cross-entropies now count, as for an import.

## Four more, which the same tester left open

| What passed | Why | The rule now |
|---|---|---|
| Logits with classes cut off | Any slice counted as the loss's cut of positions, for samebits' own Llama too. | A cut that changes the number of classes is part of the model. |
| Swapped heads of a model for question answering | Both are slices of one layer's result, so they were one prediction, which matched the nearest output. | Each head is a prediction. Among outputs of one size, it must match the one that its labels are named for. |
| A written-out main term beside a small cross-entropy | Written-out terms counted only without a cross-entropy, and only through `log_softmax`. | Every `softmax` and every sum of exponentials counts. Shifts by one number a row are left out, so a z-loss or an entropy bonus passes. |
| Any adapter | It wasn't compared. | The merged model is, from a temporary file. |

A distillation at another temperature now needs `nn.output` or `--as-class`. Excusing a constant factor was weighed, but `0.1 * CE(x) + CE(3 * x)` has that form too, and predicts with `3 * x`.
Comparing the stock class's own loss would also have found swapped heads, but would refuse label smoothing.

A main term needs no softmax, as with a squared error of `tanh(logits)`. Refusing every other use of the logits would refuse a penalty on their size. So a function of the logits alone
counts where it meets the data class by class, or is read at a target. One that first mixes in other values, or that sums over the classes, still passes for a penalty.

## From a list of suspicious terms to a list of harmless ones

That last rule named the terms that count, and passed all others. So `(tanh(x).sum(-1) - score) ** 2` passed, and so did any use of a hidden state. Each has evidence in the graph: a value that
was never compared meets the data. [loss_terms.py](../src/samebits/interop/export/loss_terms.py) now passes only what is known, and the user names the class for the rest.

| A term | Why it is known |
|---|---|
| reads no data but masks, and trains no weights of its own but single numbers | Nothing was fitted, so it predicts nothing. These are z-losses, balancing losses and penalties on weights. |
| compares the unchanged logits with the data | Those logits are compared with the stock class's. |
| is computed from their softmax, or from gathered ones | So are DPO, PPO and distillation. |

| Option | Why not |
|---|---|
| Pass a term if no trained weight outside the stock class feeds it | `tanh(x).sum(-1)` has no weight. It is needed, but not enough. |
| Take any factor for a mask | `softplus(s) - s * y` is a logistic loss. So a mask must be the attention's, or one that the likelihoods have too. A test that passed `x.square() * (y > 0)` beside an unmasked cross-entropy had to go. |
| Ask for every term beside a cross-entropy | It would ask for DPO and for every model with experts. |

I first looked for `take` alone, but a gather over few classes is recorded as a one-hot `where`, and a mixture of the softmax with a prior passed.

What is left has no evidence. `log(0.5 * p + 0.5 * q)`, weighted by a teacher's `q`, is half of a Jensen-Shannon distillation, and also the loss of an ensemble that predicts with that mixture.
The operations are the same, and only the user's purpose differs. The same holds for a term that has the cross-entropy's own weights.

## No exact evidence in place of the rows

An edit that no compared row reaches does leave a trace, in the graph. But an equal graph from the stock class can only confirm. An unequal one shows nothing, since every harmless patch, wrapper,
adapter and other version of PyTorch gives one too, and those must export. So the rows would still decide each case that they decide today, after a second capture. [A narrower comparison](bugs/export_misses_a_very_small_edit.md) came later.

## Equal graphs after all

Three guesses had grown around the rows: a record of the user's lines that branch, a search of 256 rows for the user's conditions, and a comparison of the numbers in two graphs. Each
still let something through: a soft cap at 1,000, and a separator that no sampled row had. The section above took it as given that harmless patches must export. Giving that up
removes the whole kind: the export now walks both graphs back from the logits, and they must be equal. The rows stay, since only they show that the files load under the right names.

Far fewer harmless cases are asked than I had feared, since an import already rewrites norms, attention and rotary steps into one form. A fused norm, a subclass, `torch.compile`, DPO and adapters all still pass.
Of the existing tests, three kinds now need `--as-class`: a hook that changes only gradients, a wrapper that makes its own mask and positions, and one that shifts a decoder's labels itself.

The stock class must be imported as the run's module was. Each of these was a false refusal, or would have been one:

| What differed | What is done |
|---|---|
| TP splits, dropout, adapters and balancing | The walk steps over them. A matrix is known by its tensor and its rows, however it is stored. |
| eager or fused attention, which no config records | Both are tried. So a refusal costs two captures. |
| A fused layer is cut into queries, keys and values only if it is used once. DPO uses it twice. | The stock import leaves whole what the run left whole. |
| weights that were tied by hand | The stock model's names go through the run's aliases. |
| A class token takes its rows from the first field by name, which may be the labels. | An input that only gives a shape isn't followed. |
| a module or an export that was cast to 16 bits | A constant may be the other's, rounded to either 16-bit type. |
| `logits_to_keep` | A cut of positions just before the output layer is allowed. |

I had planned to number both graphs' values from their inputs, as for the built-in Llama. That needs to know which node is each argument. Walking back from the logits finds that out, and gives a place for the message.

The kept rows could not go. Random tokens alone would do for text, but boxes, token types and images' placeholders need the data's ranges and layout.

30 families of language models were each exported as they are, and loaded in bfloat16 with eager attention, a mask and adapters. All 30 passed the first way, and none the second at first:
a mask's lowest number is another in each type, and rounding float32's gives infinity. One more failure was a bug in telling a field of the data behind a `detach`. All 60 pass now.
A module that `.to()` has cast to 16 bits has rounded rotary frequencies. Where the import keeps their table as a constant, as with eager attention and a mask, it is still refused.

The tests fork each comparison's process from one that has only imported the libraries. In the product it is still a new process, and one test keeps that.
