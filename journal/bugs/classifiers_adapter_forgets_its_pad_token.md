# A classifier's adapter named a base with another padding token

**Found by:** the model tester of models (`models/classifiers_adapter_forgets_its_pad_token`).

**How it showed:** The run had replaced `pad_token_id`. PEFT loaded the adapter on the base as published, and pooled at a
padding position.

**Cause:** The key was listed as inert, which it is only for a language model.

**Fix:** For a sequence classifier it counts as a changed setting, so the adapter names no base and its note gives the key. A
base with no padding token is still named, since transformers then asks for one.

**Test:** The last of `tests/exporting/test_adapter_base.py`.

**Cost:** None.
