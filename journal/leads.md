# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- An old log entry that a bucket can't read ended a sweep, with a notice. With a failed save near that entry, it may end every sweep.
- One round on MinIO waited a minute in vain for a save.
- A rotten spec on MinIO gives code 75, as if the store were down.
- `replay FORK --parent /nope` passes when no step of the parent is replayed.
- A replay with an ancestor's config from outside the replayed range gives code 4.
- A rewind on a disk with no free inodes writes no marks on the checkpoints that it voids.

**Backups**

- A restore gave code 3 though a checkpoint that a rewind had voided was whole, and the log had its digest again.
- A tool that lists a large log folder slowly might miss an entry of a live run.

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
