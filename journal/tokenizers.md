# Giving text transformers' tokens

**The problem.** We read `tokenizer.json` alone. Comparing with `AutoTokenizer` showed that this is only part
of a tokenizer: other files add tokens, and in transformers 5 the GPT-2, Qwen2 and Llama classes keep the
file's vocabulary but rebuild its normalizer and pre-tokenizer. The class can come from `config.json`, so the
same tokenizer files split text differently beside another model.

**Options for reading.**
- *Follow transformers' rules in our own code* (`data/vocabulary.py`). Release 0.2.0 did, for fear that a run's tokens
  would depend on the transformers that each host has. We guessed that three classes and two exceptions would cover
  the usual models. They gave other tokens for 6 of 14 model types, in silence.
- *Call transformers, and keep what it built with the run* (`data/built.py`). Chosen: 0 of 14 differ. The run keeps only
  the differences from `tokenizer.json`, under a hash of the files, so a resume and a replay never import transformers.
  That import took 4.4 s with PyTorch installed and 1.2 s with it hidden (one run each), so it happens in another process.

The old rules stay, frozen, for the runs that began with them. Asking transformers for the class that they chose would
be shorter, but would tie those runs' tokens to its later releases.

**Exports.** Writing a generic `tokenizer_class` looked enough, and isn't: beside `model_type = "qwen2"`,
transformers ignores the class. So the export has transformers read its files, beside the model type that
it means to write, and compares the result with the tokenizer that trained. If they agree, the files are copied.
If not, a Qwen2 is written as a Llama with a zero output bias, and if that isn't enough, the whole tokenizer is
spelled out in `tokenizer.json`.

**Stored runs.** Text is tokenized at each start, so a fix changes a stored run's fingerprint. Trying both
rules until one matched would tokenize twice and leave `eval` and `export` guessing. Instead a run records
`tokenizer_rules` with its sources, and a record without it means 1. `tests/data/first_rules` is such a run.

**Commits.** A run records them by `NAME@REVISION`, and doesn't overwrite `revision`. A config that names another
revision then misses the record and is refused as another job, where overwriting would have ignored it.
