# Giving text transformers' tokens

**The problem.** We read `tokenizer.json` alone. Comparing with `AutoTokenizer` showed that this is only part
of a tokenizer: other files add tokens, and in transformers 5 the GPT-2, Qwen2 and Llama classes keep the
file's vocabulary but rebuild its normalizer and pre-tokenizer. The class can come from `config.json`, so the
same tokenizer files split text differently beside another model.

**Options for reading.**
- *Call transformers.* Right by definition, but a run's tokens would then depend on the release that each host
  has installed, and releases 4 and 5 differ. Not built.
- *Follow its rules in our own code* (`data/vocabulary.py`), and test against it. Chosen. It covers the three
  classes of the model families that we load. It doesn't cover transformers' short list of exceptions by
  repository name.

**Exports.** Writing a generic `tokenizer_class` looked enough, and isn't: beside `model_type = "qwen2"`,
transformers ignores the class. So the export reads its own files by the same rules, beside the model type that
it means to write, and compares the result with the tokenizer that trained. If they agree, the files are copied.
If not, a Qwen2 is written as a Llama with a zero output bias, and if that isn't enough, the whole tokenizer is
spelled out in `tokenizer.json`.

**Stored runs.** Text is tokenized at each start, so a fix changes a stored run's fingerprint. Trying both
rules until one matched would tokenize twice and leave `eval` and `export` guessing. Instead a run records
`tokenizer_rules` with its sources, and a record without it means 1. `tests/data/first_rules` is such a run.

**Commits.** A run records them by `NAME@REVISION`, and doesn't overwrite `revision`. A config that names another
revision then misses the record and is refused as another job, where overwriting would have ignored it.
