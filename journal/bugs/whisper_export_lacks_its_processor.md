# The exports of Whisper and TrOCR lacked their processors

**Found by:** a model that tested the clients (`whisper_export_lacks_its_processor`).

**How it showed:** No pipeline loaded them, and no note said why.

**Cause:** Only three keys of a config showed that a model has a processor.

**Fix:** So does a field that a processor makes.

**Test:** `test_a_model_for_speech_keeps_its_processor` in `tests/exporting/test_as_loaded.py`.
