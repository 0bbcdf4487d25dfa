# LoRA's default skips an LSTM's `weight_ih` and cross-attention's `in_proj_weight`

**Judged no bug.**

**Found by:** the model tester of models, as a lead with no script.

**How it showed:** With default `lora.layers`, those weights got no adapter, though `weight_hh` and self-attention's did.

**Cause:** PyTorch slices or expands them before their product, so they are no linear layers of the graph. They stay frozen, as
embeddings and convolutions do, and the run computes what it says. Naming one in `lora.layers` is refused, and `lora.train` takes it.
Adapting them would be a new feature, and would change the parameters of every such script's run. The guide now names them.
