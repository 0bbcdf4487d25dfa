# Recurrent layers lost their dropout

**Found by:** a model that tested models (`models/dropout_of_lstm_and_gru_is_lost`).

**How it showed:** With a rate of 0 and one batch, every step had the loss of `eval()`.

**Cause:** PyTorch's definition of these layers in other operations sets the rate to 0, and the check turns dropout off
on both sides.

**Fix:** The capture calls them layer by layer, with a dropout in between.

**Test:** `test_a_recurrent_layer_drops_between_its_layers` in `tests/models/pytorch/test_unseen.py`.

**Cost:** none.
