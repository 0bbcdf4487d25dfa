# A fed run's export was compared on placeholders

**Found by:** a model that tested as a researcher (`researcher/export_of_a_fed_run_is_compared_on_placeholder_rows`).

**How it showed:** An edited Llama went out as the stock class, 78% off on real rows.

**Cause:** The run kept its feed's example as rows of the data.

**Fix:** The comparison takes the stored rows of the last step, and asks for data if there is none.

**Test:** `test_a_fed_run_is_compared_on_its_own_rows` in `tests/exporting/test_as_loaded.py`.
