# The export of a subclass ran as its base class

**Fixed** by [a rule](../export-comparison.md): an export claims a stock class only if that class, in a fresh process, gives the run's outputs on the
exported weights and real rows. Its tests are in `tests/exporting/test_stock_class.py`. The rest of this page is from before that.

It was open for a subclass that changes its logits after its last layer, and neither returns them whole as `logits` nor gives them to
`cross_entropy`. Nothing then shows where its logits end and its loss begins: a distillation divides them by a temperature too.
It was also open for the positions and masks of one that joins rows or has fields of its own. Counting those was tried, and marked six harmless
subclasses (`harmless_subclasses_now_need_their_class`): they can't be told from data.

**Found by:** a model tester of PyTorch's idioms (`export_of_a_subclass_runs_as_its_base_class`).

**How it showed:** `evaluate` took the export of a `LlamaForCausalLM` subclass with another activation for a plain Llama, in silence.

**Cause:** A subclass keeps its config, with which it loads itself, and the loader goes by `model_type`.

**Fix:** If its logits on a made-up row are not its base class's, the config gets `needs_class`, which the loader refuses unless
`ignore` names it. The export has a note. Refusing every unknown class would refuse those that only have another loss.

A model tester of this fix found that other arguments or outputs were marked, and a bare loss never was
(`subclass_with_the_same_logits_is_refused`, `subclass_that_returns_a_scalar_runs_as_its_base`). The last linear layer that both
run in one shape is now compared, if the logits can't be. Marking all that can't be compared is what had refused harmless ones.
One that cuts its rows is compared on the cut ones, and an own model on `LlamaPreTrainedModel` or its like with the language model whose tensors it has.

The same tester found more (`more_subclasses_run_as_their_base`). So the tokens now go to whichever fields reach the embedding, and the base class gets
what the subclass passed on. Each head is compared. Logits that aren't returned must reach the cross-entropy unchanged at some position.
A token such as `[MASK]` that it puts in counts as data (`subclass_that_masks_its_own_rows_needs_its_class`).

**Test:** The tests of subclasses in `tests/exporting/test_wrapped.py`, of which two cases are expected to fail, and `tests/frozen/test_own_class.py`.

**Cost:** Each `Job` of a subclass takes two more forward passes of one row. transformers' `AutoModel` ignores the key, and stored runs lack it.
One that returns no logits, and scales them only for its cross-entropy, is marked too.
