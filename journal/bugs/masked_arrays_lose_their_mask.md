# Masked arrays lost their mask

**Found by** a tester of the fixes to data, a model, as a lead with no script.

**How it showed.** The values under a NumPy masked array's mask were trained on.

**Cause.** `np.asarray` drops the mask.

**Fix.** A dict or a class with masked values is refused, with advice. A stored run [reads them as before](torch_dataset_is_refused_for_its_thread_count.md).

**Test.** `tests/frozen/test_callers_rows.py`: `test_new_data_with_masked_values_is_refused`, and its run `masked`.

**Cost.** None.
