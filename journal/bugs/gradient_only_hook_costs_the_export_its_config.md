# A hook for gradients alone cost the export its config

**Found by:** a model tester of researchers' workflows (`gradient_only_hook_costs_the_export_its_config`).

**How it showed:** With a hook that masks gradients by `detach`, the export had no `config.json`. No release had this.

**Cause:** Any operation of the user's inside a layer counted as another function.

**Fix:** Linear operations around a `detach` are judged by the logits of one row. Others still count, since one row may not reach a clamp.
At first a hook that changes only some tokens passed (`detach_hook_on_some_tokens_exports_as_plain_llama`), so what it takes from the data must cancel.

**Test:** "scaled gradient" in `tests/exporting/test_wrapped.py`.

**Cost:** In a module of 16 bits, a hook whose sum rounds still costs the config.
