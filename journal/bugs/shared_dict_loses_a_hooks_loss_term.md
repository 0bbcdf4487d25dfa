# A dict that a hook or another layer also held was parted from them

**Found by:** a model tester of PyTorch's idioms (`shared_dict_loses_a_hooks_loss_term`).

**How it showed:** A penalty on the activations that hooks kept in `self.acts` was dropped in silence, and so was a context that blocks shared.

**Cause:** To undo a pass, each layer got copies of its dicts and lists, for the capture and for the check alike. `torch.export` leaves copies too.

**Fix:** The containers stay the same objects, and their contents are put back in place, also after each export. A run of 0.3.0 is traced with copies, and resumes.

**Test:** The first two of `tests/models/pytorch/test_kept_state.py`.

**Cost:** What another thread writes to one of the module's own dicts or lists during a capture or a check is undone with the rest.
