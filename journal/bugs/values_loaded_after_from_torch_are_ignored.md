# Values that were loaded between `from_torch` and `Job` were ignored

**Found by:** a model that tested the fixes to models, as a lead with no script.

**How it showed:** A script that imported its module and then called `load_state_dict` trained from the earlier, random values, with
no message.

**Cause:** `from_torch` copies the weights at once, and `Job` captures the module later.

**Fix:** A new run is refused if the module's values differ from that copy at the model's first `Job`. Taking the later values would
be wrong for a script that trains the module in PyTorch meanwhile, for a comparison. Later jobs aren't compared: loading the trained
weights into the module between jobs is what the guide shows.

**Test:** The last three of `tests/models/pytorch/test_own_tensors.py`.

**Cost:** One more pass over the weights. Stored runs go on.
