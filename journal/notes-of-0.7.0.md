# The further notes of release 0.7.0

[The changelog](../CHANGELOG.md) has the common cases, and this page the others. [The index of bugs](bugs/README.md) lists every fix.

## Results of 0.6.0 that may be wrong

| What went wrong | What to do |
|---|---|
| An imported loss lost its penalty in a batch without a target, with integer sums or some rare losses. | Fork the run. |
| An import's finite attention mask, such as -10000, hid keys whose scores outweighed it. | A new run stops if that might happen. |
| A failing gateway hid a folder of token files. | Compare the run's rows with `plan`'s, and fork. |
| A chat lost a message of only tags. | Prepare it again. |
| Ranks read other rows than the script from a dataset class with a `fingerprint`. | `replay` with `plain=True`. |
| After a feed raised, an edited one got its checker's unread answers. | Check `samebits rows`. |
| After an upgrade, a script's change to a library's variable was dropped. | `replay --script`. |
| Spot checks cleared the steps of a machine that came back in another pipeline stage. | If it was later barred, `replay` them. |
| Wrong steps passed if 0.4.0 or earlier had gone on after a wrong result. | `verify` again. |
| An export of a slightly edited model named the stock class. | Export again. |

## Upgrade steps

- If the old job was killed, start or `rewind` the run with this release before you `amend`, `prune` or `readmit`. A `rewind` now also ends an earlier release's `reference`.
- A script that traces to another graph than its run's is refused: train `samebits.stored_job(run, data)`. That affects imports on tokens with a finite attention mask above -1e30, and scripts of 0.5.0 that balance routers, give part of `rope_parameters`, or add layers or buffers to an import.
- A script of 0.5.0 whose `forward` opens a file, or whose `pretrained` model is quantized, wrongly tied or has ignored rotary keys, is refused too. `stored_job` resumes its run.
- A fork keeps its parent's amendments. To drop one, name the earlier value with `--set`.
- A run that 0.4.0 or earlier went on with after a wrong result is unproven. Train it on another machine, or run `samebits vouch` if you mended it then.
- Stop a job before another tool copies a backup over its run, or use `samebits restore`.
- New data is refused for a key that has no effect, a file with more than tokens, or a `documents` token that only starts texts. If held-out data may share text with the training data, set `data.allow_overlap = true`.
- `prepare`, `score` and `eval` refuse a list of numbers that was saved as text, in a field whose name ends in `ids` or `tokens`. Save it as a list.
- An `--out` that ends in `/`, or that is a folder in a bucket, is refused. Name a file.
- `replay` and `inspect` refuse a used scratch store once any of its steps has been rewound, and `inspect` also after an amendment. Give a new one.
- Only the script's process reads a dataset class, in turns with callbacks. Compute slow rows beforehand, and raise `cluster.watchdog` for slow callbacks.
- After a feed's function has raised, restart the script or the notebook's kernel.
- A harmless patch, or a wrapper that makes its own mask or positions, may need `export --as-class transformers.NAME`.
- A bucket's lasting refusal gives code 2, not 75. In place of `AWS_S3_EXPRESS` or a SOCKS proxy, use an ordinary bucket or `NO_PROXY`. `AWS_EC2_METADATA_DISABLED` now turns a machine's role off.
- Pins, readmits and redos, which were `retired` entries, have [their own types](../docs/reference/formats.md#the-log), with the same keys. No new step has `kept_rows`.

## Smaller changes

- **Commands.** `restore` works even under a live job. `fork` needs no config, and a replacement host no base model. `status` takes several runs, and its `--json` has the `current` hosts. `report --signers` checks signed receipts. `plan` and a start say why a job doesn't take the fleet's step. `eval`, `score`, `generate` and `export` show progress while they read weights. SkyPilot has an example.
- **Replays on many hosts** no longer save the states that they start from and end with. A replay says if the log has held-out losses or norms, which it doesn't compare, and its receipt lists them as `not_compared`.
- **Buckets.** An `s3://` address works for [most files](../docs/guides/buckets.md#other-files). Requester pays, object locks and deletions in Azure work, and increments take far fewer requests to read.
- **Data.** `prepare` divides a corpus with `--part`, and reads tokenized datasets. Megatron's boundaries and wider types are read. Hosts compare the rows of a dataset class that has a `fingerprint`.
- **Faults.** Frequent losses bring saves forward, and end the job with code 75 if nothing can be saved. A slow store now slows training. Sound machines void a wrong step of any age, if its release and rows are the same.
- **Speed.** With AMX, int8 products are about 1.6 times as fast. Decoding one prompt in int8 is about 15% faster. Long rows in pipeline stages get a faster layout, and so does LoRA on short rows, for more memory. With integer sums, a step whose gradient doesn't fit its quanta is computed twice.
- **Lockstep.** Every joiner now gets a share of the state at once. With the delay, a few could own none at first. If the others have no room for a leaver's state, it waits until its deadline to hand that over to a replacement.
