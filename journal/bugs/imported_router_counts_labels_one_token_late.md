# An imported router counted labels one token late

**Found by:** a model that tested the arithmetic (`arithmetic/imported_router_counts_labels_one_token_late`).

**How it showed:** With answers of one token, the router's gradient was 92% off that of the same task with a mask.

**Cause:** The import took `labels != -100` without the loss's shift. An old test expected just that.

**Fix:** A router only marks its place on the tape. Once the loss is known, its masks are followed back to the last
layers, and give the counted tokens. See journal/balancing-by-the-loss.md.

**Test:** `tests/nn/test_counted_tokens.py`. `tests/models/pytorch/test_experts.py` compares with transformers' own
term.

**Cost:** Stored runs keep their graphs, and so the flaw.
