# A pattern left out shards that it couldn't reach

**Found by** the tester of clients and connectors, a model: `connectors/pattern_drops_shards_that_cannot_be_reached`.

**How it showed.** With links to a disk that wasn't mounted, `prepare` and a new run took the other shards, and exited with 0.

**Cause.** `glob` drops every error while it lists, and what wasn't a file was filtered out.

**Fix.** `data/patterns.py` walks the pattern itself. A dangling link or a folder that can't be listed is refused, or gives 75 if the error may pass. A second pass after `glob` was rejected, since a passing error can strike only the first.

**Test.** `tests/data/test_patterns.py`.

**Cost.** A dangling link where a pattern looks must be removed.
