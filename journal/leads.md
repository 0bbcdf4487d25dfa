# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- One round on MinIO waited a minute in vain for a save.

**Spot checks**

- A link that stalls while its window holds frames back may make checks rare in a small job. That would clear steps later, and none wrongly.
- Nobody but their author has let a rank's checks lapse or altered frames.

**Data**

- A copy of a training file with other line ends, the head of one, and a script's whole array dataset are accepted as held-out data.
- In a chat that opens with an answer, two of Gemma 4's templates leave the tool call out of the targets.
- The own tokenizer of a held-out set that a restart added isn't pinned for later starts with the config.

**Models**

- An own `nn` model that never reads the data's `mask` or `documents` is accepted, and the built-in Llama trains without an `attention_mask` field.
- A masked held-out set that a restart adds is accepted for a module that reads no mask.
- `torch.export` failed while another thread only ran a PyTorch model.
- `special.entr` and `xlog1py` gave values that aren't finite. `nll_loss` of a reshaped `log_softmax` is refused.
- A published model with a block that it loops over can't start from its own run.
