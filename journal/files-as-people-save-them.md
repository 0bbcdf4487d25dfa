# Files as people save them

The readers that changed after 0.5.0 were given small samples, each saved again in many ways: with other line ends, spaces, escapes, spellings of numbers, and slips such as a trailing comma.
None was misread, and none crashed.

| Reader | Samples | Variants | Compared with |
|---|---|---|---|
| `prepare` | plain text, JSON Lines, a JSON array, prompts with answers | 147 | the text's bytes |
| `prepare` | chats with tools, reasoning and typed parts | 47 | transformers' `apply_chat_template` |
| a tokenizer's folder | `chat_template.jinja` | 22 | the same |
| a model's folder | `config.json`, `generation_config.json`, `tokenizer_config.json`, and two variants of `tokenizer.json` | 86 | the sample's tokens, first digest and exported settings |
| a job's config | a mixture of texts | 28 | the sample's digest |

Some variants rightly give other tokens than their sample. Spaces and Unicode forms are part of a text, and a template writes a tool call's keys and numbers as they are given.
All refusals were of invalid or empty files, missing fields and unknown values. A value of the wrong type in `config.json` is reported by its key, but as a fault of the tokenizer's files.

Parquet, Arrow, token files and safetensors are binary, and got no such variants.
