# `diff` found a difference between a superseded parent and its equal fork

**Found by:** a model that tested the operator's tools, as a lead with no script. No release had it.

**How it showed:** It gave 1 for `train.steps`, though the fork had its parent's config.

**Cause:** At a fork's origin it compares the specs of the next step. The parent's was that of the amendment that ends it.

**Fix:** An amendment that leaves no step to compute is passed over.

**Test:** `tests/audit/test_superseding.py`: `test_diff_compares_a_superseded_parent_as_it_was`.

**Cost:** None.
