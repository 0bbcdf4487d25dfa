# A fork that added only a metric to an old run had other digests

**Found by:** a model that tested the fixes to tracing (`tracing/fork_of_an_old_nll_run_has_other_bits`).

**How it showed:** With `nll_loss`, the fork left its parent's bits at once. No release had this.

**Cause:** A fork preferred the trace with this release's fixes.

**Fix:** It prefers the one whose loss takes the parent's operations, and warns that the fixes are left out.

**Test:** `test_its_script_forks_it_and_then_trains_the_fork` in `tests/frozen/test_mended_models.py`.

**Cost:** To get a fix to tracing, start a new run from the old one's weights.
