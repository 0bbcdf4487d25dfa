# What comes with a run's weights

**The problem.** The tokenizer and the context length were looked up through `[model] pretrained`, each time and by each tool in its own way.
A run that began from a path or a dict named no published model, and so had neither.

**The rule.** A run records both in its sources when it begins (`trained_model/lineage.py`). The tokenizer is the one that its data names, or else that of the nearest ancestor:
the run, export or adapter that gave the weights, and then the published model. The context length is the longest of all ancestors'. Forks inherit in the same way.

Only the tokenizer's name and hashes are recorded, and not its files. Copying those into the store would make a run whole by itself, but `backup`, `verify` and the sweep would each have to learn a new kind of file.
So a lost tokenizer is refused by name.

Buffers are not inherited in this way, since they are constants of the graph, which a script traces anew at each start. A fork compares them with its parent's instead.
