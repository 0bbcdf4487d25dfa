# A subclass that cut its positions was marked as needing its class

**Found by:** a model tester of the fixes to models, as a lead with no script.

**How it showed:** The export of a subclass that only cut `input_ids` and `position_ids` had `needs_class`. No release had this.

**Cause:** [The comparison](export_of_a_subclass_runs_as_its_base_class.md) gave its base class the cut tokens alone.

**Fix:** The base class also gets the mask that the subclass passed on, and its positions and token types if they come from the row.

**Test:** `test_a_subclass_is_compared_on_what_it_passes_to_its_base` in `tests/exporting/test_wrapped.py`.

**Cost:** None.
