# A named text kept the old tokenizer after an amendment

**Found by** a model tester of the audits, as a lead with no script.

**How it showed.** `amend` took another `data.tokenizer`, though a named held-out text went on with the old one.

**Cause.** Named sets are the hosts' own, and follow no amendment.

**Fix.** `amend` refuses that, as it does for `data.documents`, until a restart has given the set its tokenizer. It compares the set's tokens, since comparing paths refused a copy (`amend_refuses_a_moved_tokenizer`).

**Test.** `tests/audit/test_amended_data.py`: `test_a_named_text_is_not_left_with_the_old_tokenizer`.

**Cost.** Such an amendment takes a restart first.
