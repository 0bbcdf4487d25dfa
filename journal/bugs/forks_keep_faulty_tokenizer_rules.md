# Forks kept faulty tokenizer rules

**Found by:** the project's own list of known issues (K30).

**How it showed:** A fork of a run of 0.3.0 or earlier tokenized new text by that release's rules.

**Cause:** The rules were inherited with the tokenizer.

**Fix:** A fork onto other text takes the newest rules. The run itself, and a fork that goes on with its text, must keep their tokens, or their rows would change. Their start says so.

**Test:** `tests/data/test_pinned_sources.py`: `test_its_fork_keeps_those_rules_only_for_the_same_text`.

**Cost:** Such a fork tokenizes its text twice.
