# A malformed endpoint or key gave a Rust panic

**Found by:** a model, testing the `connectors` part, with `connectors/endpoint_without_scheme_panics`.

**How it showed:** An endpoint without `http://`, or a key with a line feed, gave a traceback and code 1.

**Cause:** No setting was checked, and a panic is no `Exception`.

**Fix:** Endpoints, regions, key ids and tokens are checked, and refused by name. Any other panic is a refusal too.

**Test:** `tests/cloud/test_settings.py`: `test_a_malformed_setting_is_refused_by_name`.

**Cost:** None.
