# A distillation's export held the teacher

**Found by:** a model that tested as a researcher (`researcher/export_of_distillation_holds_the_teacher`).

**How it showed:** With the teacher declared first, the export had no trained tensor, and exited with 0.

**Cause:** Only a model's first Llama was recorded, and it was exported if its logits occurred anywhere.

**Fix:** All built-in parts are recorded, and the export takes the one that trains. If none or several do, it writes
every tensor under the model's own names.

**Test:** `tests/models/test_matching.py`.

**Cost:** The sources get `other_architectures`. `samebits.json` gets an `edition`, by which earlier exports are still
verified.
