# Leads that nobody has followed

Model testers saw each of these once, or only read it in the code, while they tried the fixes after release 0.3.0. None has a script.

**Stores**

- One round on MinIO waited a minute in vain for a save.

**Spot checks**

- Nobody but their author has planted a fault in the adding of integer sums, let a rank's checks lapse, or altered frames.

**Data**

- A fork may hold out the `.gz` of a text that it trained on. An empty bare token shard is taken in silence.
- A single message, or `{"messages": ...}`, in JSON text is trained on raw. A named held-out set's own tokenizer isn't pinned.
- Equal start and end tokens may cut documents wrongly. Masked arrays lose their mask. `score` drops a line with an empty answer.
- A dataset that reads with obstore in `__setstate__` panics in the ranks.
