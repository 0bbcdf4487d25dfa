# The notes of release 0.4.0, in full

The changelog keeps the common cases. These are all of them, as that release gave them.

## Upgrade steps

**Stop the job and upgrade all hosts together,** since frames between hosts have a new format. The other steps concern only some users.

**Stores and jobs**

- Log entries have format 3. Once this release has written to a run, 0.3.0 refuses it.
- A run whose log lacks an entry no longer trains on. Restore the entry, or run `samebits rewind RUN --skip-damaged`.
- A log of two histories, as after a trained backup was copied over its run, no longer trains on. Restore one of the two into an empty folder.
- If two runs' `checkpoints/` are links to one folder, the second to train is refused, with the command that gives it its own copy.

**Ranks and arithmetic**

- After SIGTERM or SIGHUP, `train` and `join` save and then raise `samebits.Stopped`, a `SystemExit` with code 75. A script that tested `reason == "stopped"` should catch it, and read its `outcome`.
- A dataset class that keeps a connection must leave it out in `__getstate__`, and open it in `__setstate__` or at first use. Ranks no longer inherit connections.
- New runs with integer sums have other bits than 0.3.0 gave, and the spec key `median_quanta`. With tied or shared weights they have `use_offsets` too. Stored runs and their forks keep theirs. New runs with over 16,384 leaves times uses of a parameter are refused: raise `train.leaf_rows`.
- A new run with SGD, `train.delay` or `lr * weight_decay` of 1 or more is refused if a trainable starting weight is infinite. Use a large finite value.

**Spot checks**

- `verify` of a fork now ends with 3 if a wrong result has voided its origin in the parent. Fork again from a checkpoint that the parent has.
- A machine that is barred or in doubt can no longer train with `reference`, nor a barred one with `train --hosts`. One that differed from another machine no longer trains alone, even as three hosts. Add a machine, or use `readmit`.
- The last steps before the upgrade stay listed as not cleared, since earlier releases recorded no cores. `replay` checks them.

**Amendments and inputs**

- The batch of a run that an earlier release began with your own or an imported model can no longer be amended, nor an imported model's ramp. Fork it once: the fork records which batches are safe.
- `replay --config` and `--script` need the job that some of the replayed steps had. For amended steps alone, give the amended values, or only the data. `replay` refuses a file that those steps don't read, such as `--set data.held_out`, which beside a config must name files that the run has held out.
- `amend`, and a start with no config, refuse a held-out file that was replaced in place. Name it once with `--set data.held_out`.
- `stored_job` of a config's run has that run's held-out data. Pass `held_out_sets={}` for none.
- `replay` and `stored_job` refuse a `Mixture` whose weights the run never had.
- `amend --withdraw` also drops an amendment that begins at its own first step. To keep that one, give a later `--step`.
- A run of 0.1.0 or 0.2.0, or a fork that was never trained, has no settings on record. Give its config at the first start.

**Data, outputs and audits**

- A run whose mask pattern paired masks with other files (see below) no longer resumes with that config or script. Resume with no config, or list the masks in the order that it recorded; `amend` its data to train on the right ones.
- A new run on token files that names a tokenizer on the hub needs the hub or its cache at the first start. Offline, set `data.tokenizer_revision` to the commit's full hash.
- A pattern that meets a dangling link, or a folder that it can't list, is refused. Restore or remove it.
- `diff` gives 2, not 0, for runs with equal specs and no step in common, and `Diff.equal` is false. With `replay --sample`, a config or script must be that of a stretch that was drawn. `--parent` must be the run's parent. A run that is no fork refuses it, and `data.tokenizer` if it read no text.
- `export` gives 75 if it needs the hub and can't reach it.
- `replay` no longer gives 4 for a damaged checkpoint. It starts from an earlier one, or gives 3. Use `verify` to find damage.
- A script that holds out rows of a source to which an amendment gave its first weight is refused. Leave that set out to resume.
- A held-out file that is among the training files is now refused inside a `Mixture` or `hold_out` too. Leave it out to resume; no trained bit depends on it.
- New runs read a dataset class with one thread of PyTorch and BLAS, through the new dependency threadpoolctl. A run that `train_reference` began on rows that depend on the script's threads goes on only there, and replays with `plain=True`.
- A new run on a class with a `fingerprint` records a hash of 16 rows, and refuses a restart, fork or replay in which they differ. If the class computes a value once, such as a mean, keep one `OMP_NUM_THREADS` for the whole run. A stored run has no such hash, so its first restart, and each fork, computes one step again on one machine, and is refused if that differs.
- New runs refuse masked arrays, a token file of no bytes, a held-out copy, head or tail of a training file, the whole of a dataset beside the rows that `hold_out` took from it, and a source of their mixture as `held_out`. Fill the arrays, and leave the held-out rows out. To score a source in memory, name it in `held_out_sets`.

**Models**

- If LoRA would adapt both a frozen network and one that trains, the job is refused. Detach a teacher's output, or leave a second tower unfrozen.
- New runs refuse a branch on the time, more counters and random draws in `forward`, a tensor that it keeps from an earlier call's rows or weights, a branch on a small integer type, an unread `mask` that hides any target or `documents` that attention doesn't read, and a penalty beside a mean whose float weights' sum is clamped above 1e-6. Stored runs go on.
- An imported transformers model keeps its `use_cache`. If restarting `position_ids` are to separate documents, or you have removed or copied layers, set `use_cache=False`, as in PyTorch. Stored runs go on.
- An edited module no longer resumes or replays after an upgrade. An unedited one of 0.2.0 is refused if 0.3.0 changed its import, as for T5, `binary_cross_entropy` and `relu6`: use `stored_job`.
- `predict` of a new imported run with `nll_loss(log_softmax(x))` returns log-probabilities. If a soft term comes before the cross-entropy, it returns the plain logits.
- Freezing the model that `pretrained` or `from_torch` returns now counts. A stored run that froze all of it, with no LoRA, resumes with `stored_job`. To fork a run whose freezing was ignored, take the freezing out.
- A new run is refused if the module's values changed between `from_torch` and its first `Job`. Call `from_torch` after `load_state_dict`.
- On `inputs` and `targets`, a built-in or transformers language model is refused if the data's `attention_mask` pads on the left or over targets that count, or its `position_ids` don't count from 0. Name them in `from_torch`'s `arguments`. It is also refused if it has another loss of its own, or sees the token that it is to predict. So are a plain attribute that is a view of a weight, and a `state_dict` hook that changes values.
- An own loss that ignores or weights a token counts as another loss there. On data of over 2^26 targets that holds even if the token never comes, as with `ignore_index=pad` on packed rows. Take it out, or compute the loss in a module that takes `inputs` and `targets`. Stored runs go on.
- A key of `pretrained` from which transformers derives other settings, such as `sliding_window_pattern`, was ignored and now counts. Stored runs go on without it.
- Only listed families of transformers generate past their training rows. Export the others to generate further.

**Weights and inference**

- A model's or tokenizer's folder with links to files elsewhere (other than a Hugging Face cache) is refused for new runs, inference and export. Copy it with `cp -rL`.
- Starting weights with two different values for one tied parameter are refused. Untie the model, or leave one out.
- The export of your own model has your parameters' names and the documented layout, also if the run began from `weights`. It had those of `state_dict`.
- If a run's tokenizer folder has changed since it began, restore it or pass `--tokenizer`.
- To evaluate files without boundaries on a packed run that an earlier release's script made, pass `Tokens(..., documents=TOKEN)` to `evaluate`.
- `predict`, `score` and `generate` refuse a run whose first loss function read a frozen reference, `generate` one where it read a hidden state, and `score` a cross-entropy in chunks, a prompt if the logits depend on `mask`, and any item if the model reads no `targets`. Use its export or `state_dict`.
- `eval` and `score` refuse a `mask` that your own or an imported model doesn't follow. A transformers model that trained without an `attention_mask` refuses padding, and one that reads no `position_ids` refuses those that don't count from 0.
- The export of a module that PEFT or `torch.compile` wraps, or that a replaced activation, rotary table, flag or hook changes, has no `config.json`. Its note says how to get one. That of a subclass with other logits loads only with its class.
- A run that set `vocab` and named no tokenizer no longer takes the published one. Pass `--tokenizer`. `eval` refuses `--mask`, `--dtype` and `--field` without files.
- In `state_dict` of a model with several Llamas or GPT-2s, transformers' names go to the one that trains, not to the first.

## Results of 0.3.0 that may be wrong, and how to tell

**Stores and jobs**

- A save that followed a restore could commit a damaged shard, and a restore or deletion under a live job could leave a hole in the log. `samebits verify` names both.
- An `amend`, `rewind` or `prune` during a hard-link backup could report success and be in no log. `samebits log --entries` shows what is there.
- A passing 404 or a lost mount could get a sound checkpoint called damaged, or fail `verify` or `replay`. Run them again. Such a checkpoint kept its files.

**Ranks and arithmetic**

- A dataset class with a `fingerprint` that read from an open file or connection gave wrong rows on several ranks, in training, `evaluate` and `predict`. So did one whose settings a script had put on its class or module. `replay --plain` with that dataset shows it.
- A dataset or a callback of `train_reference` that turned on flush-to-zero changed the bits. `replay` shows it.
- A script that got SIGTERM went on with a half-trained model, and ended with 0. Compare the step of what it wrote with `train.steps`.
- With integer sums, the gradient of a layer that is used many times was mostly noise: 256% off at 24 uses. Two uses, as in a tied embedding, did no harm that we could measure. Such a run keeps its rule, so start a new one from its weights.
- With integer sums, steps were listed as cleared though nothing had checked the adding. So were the last steps of a host that was then left without rows. Only `replay` checks them.
- In int8, `generate` gave wrong tokens at some TP degrees if a `ColumnLinear` and a `RowLinear` shared a weight. Generate again.
- With integer sums, an outlier in step 1 made the next steps' gradients coarse or zero. `log` shows their norms.
- With integer sums, the layers' gradient norms of a step that wasn't finite were made up.
- An infinite starting weight became NaN with SGD or the delay.

**Spot checks**

- If a host was barred and the next generation began exactly at the step that was voided back to, its older wrong steps may have stayed, listed as cleared. Replay the steps before that one.
- So may those of a host that two hosts' finding only put in doubt, or that came back on other cores, or that was barred after steps with no spot checks. Replay from its first step.
- Wrong updates just before a long stretch of skipped steps could be listed as cleared. Replay the steps before such a stretch.
- Two hosts of one bad machine could have a sound machine barred, and their own steps listed as cleared. If a finding's judges shared a machine, replay the steps that followed it.
- After a "changed in memory" error just after a held-out pass, that pass's loss may be wrong. Compare it with `eval`.
- Where several hosts shared a machine, the last steps of one that left were listed as cleared though nothing had checked its cores. Replay the steps before such departures.
- A barred machine could train with `reference` or `train --hosts`. Look for its name among the later generations in `status`, and replay their steps.
- A fork may have begun from steps that its parent later voided. `verify` of the fork now says so.
- If a host failed the self-test after it had trained, its last steps may be wrong, and may have been cleared once it was mended. Replay them.

**Amendments and inputs**

- An amendment to data or a mask of the old one's size and ends (over 256 MiB, or 8 MiB in a bucket) kept training the old. `log` then lists no `data.` change for it. Amend it again.
- A run whose large data was edited between a refused start and its first step has the wrong fingerprint. `replay` says that the data differs.
- After an amended `train.batch`, a summed loss, or a `forward` that uses the number of rows, kept the old number, and an amended ramp misscaled an imported summed loss. Compare a few steps with a fork.
- `data.documents` that an amendment turned on did not keep attention within documents.
- A `train.skip` that was given to a live job may have been trained on: see whether `log` shows the step as skipped.
- An amendment may have begun earlier than meant, after a rewind or a void, or stayed in force after `--withdraw`. `log` shows the amendments that hold, each at its step.
- With no config, `--set data.sources.NAME.weight` was ignored. `rows` shows each row's source.
- After an amendment of the data, or with no config, the held-out loss may be that of earlier files. Compare it with `eval RUN FILE`.
- `replay --data` of an amended run or of steps before a fork, and `replay --config` of an amended run, could pass without comparing what was given. Replay again.
- A fork from a text onto its prepared tokens, or between arrays in memory and mapped ones, began again at row 0 and could hold out trained rows. The first now needs `--reshuffle`, and the second goes on.
- An amended `data.tokenizer` on token files reached exports, but no `log`.
- An amendment could train on held-out rows, through a source's first weight or a file with a held-out set's tokens. A fork with the same change is refused if so.
- Redone steps from before an amendment of `[eval]` were scored with its values.
- `replay --from 1` of a fork passed the `model.pretrained` that the fork's config named, even if its parent had another. Replay again.
- A named held-out text kept its old tokenizer after an amended `data.tokenizer`. Held-out files that a restart brought kept that, and their old `data.documents`.
- `export --step 0` ignored an amended seed.

**Data, outputs and audits**

- Masks matched by a pattern went to other shards if the two patterns sorted differently. `report` shows both lists.
- `prepare` and `score` took white space at a prompt's end for the answer's; dropped a tool result's other keys beside `text`, and arguments under `args` or `input`; and took a prompt and completion in JSON text for prose. Prepare again and compare the files.
- A class with a `fingerprint` that computed a value once, such as a mean, could have other rows after a restart on other cores. `replay` then finds a difference.
- If the token of `data.documents` also starts each text, it was a document of its own, and the text's first token was no target. A stored run keeps that rule, and so does a fork on its data or from a config.
- A named held-out set's own tokenizer followed its branch on the hub, so its loss could jump at a restart.
- In a chat that opens with an answer, its header and the template's own system text could be targets, and its tool call could be left out. Also targets were reasoning and line feeds that `{% generation %}` tags leave out. Prepare again and compare the masks.
- `prepare` took one message, or an object with `messages`, for prose if a field named `messages`, `conversation` or `conversations` held it as JSON text.
- Tokens of long text files lost a space every 16 Ki characters with tokenizers whose tokens span spaces, and differed with a hub cache behind a link. Prepare again and compare.
- Shards were left out in silence: empty `.gz` files, cut Arrow streams, and dangling links. Compare the count of documents.
- A script's held-out `Mixture`, and `eval` of a mixture's first rows, scored only the first source. The values under a masked array's mask were trained on.
- A mixture's held-out loss used its first source's token type, not `data.dtype`.
- `fork --step` after a rewind and an amendment may have begun from the abandoned state. `diff PARENT FORK` now shows it.
- `inspect` misscaled the gradients of a weighted loss.
- Held-out rows were trained on if two patterns or sources reached their file, and a fork or a restart could hold out trained rows. The same config or fork is now refused for a new run, and so is such a restart.
- A fork that made a square row layer a column layer, or the reverse, transposed its weight. Its loss jumps at the first step.

**Models**

For each item but the last three, resume the run with its script: `train` says "The model traces to other operations" to `on_event`. The run keeps its old graph, and so may a fork of it, so start a new one, perhaps from its weights.

- Imported modules: the dropout of `LSTM`, `GRU` and `RNN` was lost; attention's dropout with a second reader was drawn twice; `l1_loss` lost its `weight`; products outside autocast, and rotary angles from `position_ids`, were rounded in `bf16` and `int8`; attention was cut where `position_ids` skip; negative ids wrapped in a buffer's table; a detached part of a fused layer wasn't decayed; `xlogy` and `sinc` had other gradients at 0, and `hardsigmoid` and `hardswish` at their kinks.
- What `pretrained` imported from transformers trained whole, though it was frozen with `requires_grad`.
- LoRA: transformers' layer names reached only a model's first Llama, a metric that read a weight took that layer's adapter away, and a frozen model trained through `no_grad`, and never trained its added tokens. The head that transformers drew for a module of `from_torch` stayed frozen.
- Published Llama, Qwen, Mistral and SmolLM3 models trained the embedding of `pad_token_id`.
- `predict` gave a metric's operand, the targets of a frozen LoRA import, or logits in place of log-probabilities.
- A module that was edited during its run, while a library's version or the import of transformers changed, went on as the old one, and `replay --script` passed it. Replay it with the script again.
- Counters, draws and kept tensors in `forward`, and an attribute that was a view of a weight, could be frozen; a language model's own loss or `attention_mask` on `inputs` and `targets`, a `state_dict` hook, what a hook wrote to a module's dict, a branch for uint8, an unread mask, a summed term under a ramp, a penalty beside a clamp and an own `train(mode)` could be missed; a frozen teacher that wasn't detached got adapters; a LoRA job made under `no_grad` never trained its adapters. Start a new run with the script: it is refused, or has other digests.
- `generate` was wrong past the training rows for some imported families, and for prompts with a token or a position that the model masks. It now refuses those.

**Weights and inference**

These runs resume as they began, so train them again:

- A job with two different `pretrained` models of one shape: the second had the first's weights.
- A PyTorch module whose `weights` had other buffers than the module: it trained with the module's, and `state_dict` returns the others.
- `weights = "RUN"` of a run that had added a layer, or weights with transformers' names for a Llama in an attribute called `model`: a warning listed most parameters as missing.
- A weight that a `ColumnLinear` and a `RowLinear` share, if it came from `weights` and is square: it was transposed.
- Starting weights that were quantized, or untied for a tied imported model, an adapter with `modules_to_save` on a tied embedding, or an imported folder for which transformers reported missing keys.
- `weights = "RUN"` of a run whose frozen reference or teacher was declared first: it began from that one.
- An imported model with `tie_word_embeddings = false` on a tied base: its output layer began at random.

Export or compute these again:

- `state_dict` of a tied model that began from a dict with `lm_head.weight`, and of a weight that a column and a row layer share.
- The export of a distillation with the teacher declared first; a bfloat16 export of a module with integer buffers; any export made after its tokenizer's folder changed; Llama 3.2's context length.
- The tokenizer in the export of a script that added tokens, and text that it generated or scored.
- Adapters whose base's folder was overwritten, of forks, of runs with replaced settings, of a classifier whose new head `lora.layers` matched, and of `MultiheadAttention`.
- `predict` on packed rows; `eval` of files on a script's packed run; `evaluate` or `score` of packed rows on your own model that trained without documents; a loaded model that several threads called.
- `predict`, `score` and `generate` of a loss that took a frozen reference's cross-entropy or a hidden state first; `score` and the perplexity of a loss that masks after its cross-entropy, takes it in chunks, or first against a teacher's tokens; any of these, or `eval`, with a mask or another argument of `forward` that training lacked.
- `score` and the perplexity of a loss whose first cross-entropy is for prompts or for tokens further on.
- The export of a transformers model that PEFT or `torch.compile` wrapped, or with weights tied by hand, which loaded with random ones; that of an encoder-decoder, whose `generation_config.json` could lack its start token.
- The export of a subclass, an edited modeling file or a patched transformers model, which loaded as the stock one. `generate` of a student whose soft term came first in its loss, which sampled at the distillation's temperature: use its `state_dict`.
- Any export or `state_dict` of a PyTorch module's run whose `weights/` folder was lost (`verify` reports it). An adapter that went on from another and adapted a layer which that one held whole: export it merged.
- Token files that a Unigram tokenizer such as T5's made: some runs of equal signs are split unlike transformers.
- Token files in a bucket's folder with `[...]` in its name, if another folder matches that as a pattern.
