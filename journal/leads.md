# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- One round on MinIO waited a minute in vain for a save.

**Spot checks**

- A second bad host that errs only where no check looks can still have a run voided backwards.
- If a void lands on a checkpoint and the next step is amended, the search for older wrong steps has nothing to compare.
- A restarted host escapes quarantine if its machine has other hosts in the job, or after a change of leader.
- Nobody but their author has planted a fault in the adding of integer sums, let a rank's checks lapse, or altered frames.

**Data**

- A fork may hold out the `.gz` of a text that it trained on. An empty bare token shard is taken in silence.
- A single message, or `{"messages": ...}`, in JSON text is trained on raw. A named held-out set's own tokenizer isn't pinned.
- Equal start and end tokens may cut documents wrongly. Masked arrays lose their mask. `score` drops a line with an empty answer.
- A dataset that reads with obstore in `__setstate__` panics in the ranks.

**Models**

- Counters in `threading.local`, `UserDict` or the environment are frozen, and so is a threshold on the clock.
- A module that was built under `torch.inference_mode()` ends in a traceback.
- `gpt_neox`, `phi` and `stablelm` generated rightly past their training rows in 0.3.0, and are now limited to them.
- AdamW with `lr * weight_decay = 1` turns a weight of minus infinity into NaN.
- An adapter for a BERT base with no pooler loads with a newly drawn one. `scatter` with repeats has other gradients, and a scale that depends on the row's length generates wrongly.
- After an upgrade of PyTorch or transformers, an edit can pass if it changes no number, table or comparison, and nothing on 256 rows.
- A tokenizer that was only saved again counts as changed.
