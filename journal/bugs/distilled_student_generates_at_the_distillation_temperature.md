# A student generated at its distillation's temperature

**Found by:** a model tester of researchers' workflows (`distilled_student_generates_at_the_distillation_temperature`).

**How it showed:** If the soft term came first in an import's loss, `generate` and `predict` used the logits divided by the temperature. 0.3.0 had it too.

**Cause:** The output was the operand of the first loss function that trains.

**Fix:** If the first function takes another form of the logits that a cross-entropy with labels gets, the output is those logits. The first fix knew only a constant
scale, and took whichever function came next (`other_soft_terms_still_generate_wrongly`, `student_with_a_hidden_term_now_predicts_hidden_states`). The second missed `nll_loss` (`soft_term_before_nll_loss_generates_at_its_temperature`). A stored run keeps its
graph, so `generate` refuses it. Refusing `nn` models too was undone, since they choose with `nn.output` (`marked_output_is_refused_in_generation`).

**Test:** The last two of `tests/inference/test_whose_output.py`.

**Cost:** Such a stored run generates only from its `state_dict`. Its `predict` still gives what enters its first loss.
