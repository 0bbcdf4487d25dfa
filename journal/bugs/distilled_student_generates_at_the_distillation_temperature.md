# A student generated at its distillation's temperature

**Found by:** a model tester of researchers' workflows (`distilled_student_generates_at_the_distillation_temperature`).

**How it showed:** If the soft term came first in an import's loss, `generate` and `predict` used the logits divided by the temperature. 0.3.0 had it too.

**Cause:** The output was the operand of the first loss function that trains.

**Fix:** A function without labels is passed over if it scales the logits that a cross-entropy with labels gets. A stored run keeps its
graph, so `generate` refuses it, as it does an `nn` model with such an output.

**Test:** The last of `tests/inference/test_whose_output.py`.

**Cost:** Such a stored run generates only from its `state_dict`. Its `predict` still gives what enters its first loss.
