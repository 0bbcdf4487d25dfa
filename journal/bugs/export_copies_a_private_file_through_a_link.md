# A link put a private file into an export

**Found by:** a model that tested the connectors (`connectors/export_copies_a_private_file_through_a_link`).

**How it showed:** A received folder's `tokenizer.model` led to a file of keys, which the export copied.

**Cause:** Links were followed anywhere.

**Fix:** A link must stay in its folder, or lead to a download in a Hugging Face cache. That holds for what an export
copies, for chat templates, and for a new run's config and weights.

**Test:** `tests/exporting/test_received.py`.

**Cost:** A folder of links to files elsewhere must be copied first, with `cp -rL`.
