# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- One round on MinIO waited a minute in vain for a save.

**Spot checks**

- A link that stalls while its window holds frames back may make checks rare in a small job. That would clear steps later, and none wrongly.
- Nobody but their author has let a rank's checks lapse or altered frames.

**Models**

- `torch.export` failed while another thread only ran a PyTorch model.
- `special.entr` and `xlog1py` gave values that aren't finite. `nll_loss` of a reshaped `log_softmax` is refused.
- A published model with a block that it loops over can't start from its own run.
