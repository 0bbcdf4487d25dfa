# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- `fork --supersede` onto an older fork with the same config may end the parent at that fork's step. `inspect --scratch` wasn't tried on a fork's damaged origin.
- `diff` of a superseded parent and its identical fork gives 1, for the parent's `train.steps`.
- One round on MinIO waited a minute in vain for a save.

**Spot checks**

- If a barred host erred only in some steps, a save during the redo can end the search early: the next void then goes back only past that save, and the steps before it agree.
- A lone host that passes its own checks can have a sound run voided backwards after another is barred, since it has no other place to repeat a redo from.
- A doubt counts the hosts that are present, not those that get ranks. A kernel that runs only at a load is never checked. A link that stalls may make checks very rare in a small job.
- Nobody but their author has planted a fault in the adding of integer sums, let a rank's checks lapse, or altered frames.

**Data**

- A named held-out set's own tokenizer isn't pinned.

**Models**

- `load_state_dict` between `from_torch` and `Job` is ignored, since the weights were copied before.
- An own `nn` model that never reads the data's `mask` or `documents` is accepted, and the built-in Llama trains without an `attention_mask` field.
- A masked held-out set that a restart adds is accepted for a module that reads no mask.
- `torch.export` failed while another thread only ran a PyTorch model.
- `special.entr` and `xlog1py` gave values that aren't finite. `nll_loss` of a reshaped `log_softmax` is refused.
- A published model with a block that it loops over can't start from its own run.
