# An exported adapter lacked a classifier's new layer

**Found by:** a model that tested as a researcher (`researcher/adapter_export_lacks_new_classifier_layer`).

**How it showed:** PEFT drew another random `classifier.dense` at each load.

**Cause:** `lora.layers` matched the new layer, which froze it, and only trainable tensors were written.

**Fix:** A layer that the base lacks is written whole, with its adapter merged. It is known by its first values, which
depend only on its name, so stored runs are mended too. Treating a grown output layer so as well changed a frozen
export, and isn't needed: transformers grows it by the mean too.

**Test:** `tests/exporting/test_adapter_base.py`.

**Cost:** None.
