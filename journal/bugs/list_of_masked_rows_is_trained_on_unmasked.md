# A list of masked rows lost its masks

**Found by** a tester of the fixes to data, a model: `data/list_of_masked_rows_is_trained_on_unmasked`.

**How it showed.** The values under the masks were trained on.

**Cause.** [The check for masks](masked_arrays_lose_their_mask.md) saw only the outer object.

**Fix.** It looks into lists and tuples. A stored run reads them as before.

**Test.** `tests/data/test_easy_mistakes.py`: `test_a_list_of_masked_rows_is_refused`.

**Cost.** One more pass over data that is given as lists.
