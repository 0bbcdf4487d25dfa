# Runs of earlier releases lack later records (open)

**Found by:** a model that read the documents (K61).

**How it showed:** Some need `stored_job`, `recover --same-amendments`, `--script` or `output=N`. An import of 0.3.0 generates only up to its training length.

**Cause:** Each asks for a fact that the release didn't store: the script's hash, a checkpoint's amendments, rows to compare, the marked output, or whether an import had code of the user's.

**Fix:** None is possible from the store. Two runs that differ in such a fact can have the same files, as [the one on packed rows](old_own_model_cannot_score_its_tokens.md) shows. A guess would answer wrongly for one of them. All open, resume and replay to their bits, and each refusal names a way on.
