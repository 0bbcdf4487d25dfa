# Made-up rows refused the export of LayoutLM

**Found by:** a model that tested the clients (`made_up_rows_refuse_the_export_of_layoutlm`).

**How it showed:** transformers failed on boxes that end before they begin. No release had this.

**Cause:** Each integer of a kept row is drawn by itself.

**Fix:** A box's numbers are sorted.

**Test:** `test_the_made_up_boxes_of_a_documents_words_can_be_compared` in `tests/exporting/test_as_loaded.py`.
