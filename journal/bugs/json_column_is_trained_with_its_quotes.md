# A JSON column was trained with its quotes

**Found by:** a model, testing the `connectors` part, with `connectors/json_column_is_trained_with_its_quotes`.

**How it showed:** Answers from Parquet and Arrow files had quotes and escapes.

**Cause:** pyarrow gives the JSON type's source text.

**Fix:** Values are decoded by their fields' types, at any depth.

**Test:** `tests/data/test_whole_inputs.py`: `test_values_of_the_json_type_are_decoded`.

**Cost:** `kind = "text"` refuses such a column in a new run, since a stored run must still read its source. `prepare` takes it.
