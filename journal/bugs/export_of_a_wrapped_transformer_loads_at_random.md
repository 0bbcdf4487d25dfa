# transformers loaded a wrapped model's export with random weights

**Found by:** a model that tested the connectors (`connectors/export_of_a_wrapped_transformer_loads_at_random`).

**How it showed:** After `get_peft_model`, `add_adapter`, `torch.compile` or a tie by hand, the export's `config.json`
described tensors that it lacked.

**Cause:** Any `config` attribute was written unchecked, and a shared weight under one name.

**Fix:** The import builds the config's model without values, and records if the module lacks one of its parameters. Such an
export has no `config.json`, and a note says how to get one. Stored runs are known by PEFT's and `torch.compile`'s names
alone. A weight that the config doesn't tie is written under each name.

The same holds if the loss reads a parameter that the config's model lacks, such as an added bias. A second model found that
(`models/export_has_a_config_that_drops_added_weights`).

**Test:** `tests/exporting/test_wrapped.py`.

**Cost:** The sources may have `unlike_config`. An export with shared layers is larger.
