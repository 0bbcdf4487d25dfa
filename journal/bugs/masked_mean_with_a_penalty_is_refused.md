# A masked mean with a penalty was refused

**Found by:** a model that tested the fixes to tracing (`tracing/masked_mean_with_a_penalty_is_refused`).

**How it showed:** With a mask that was expanded, multiplied or made by `where`, the job was refused for its clamp. No
release had this.

**Cause:** The new refusal knew whole numbers only behind a cast.

**Fix:** It follows every operation that keeps numbers whole.

**Test:** `test_a_penalty_beside_a_clamp_that_may_bind_is_refused` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
