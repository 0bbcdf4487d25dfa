# Finding what forward changes

**The problem.** `forward` is recorded once, so a counter or a random draw in it would be frozen. Two guards each looked in a few fixed places,
and missed the rest. They also compared the process's generators, so another thread's draws were blamed on the model.

**The choice.** A profile hook notes the code that one pass runs, apart from samebits, PyTorch, NumPy and Python's library. Whatever that code can reach
by the names in it is compared before and after a second pass (state.py). For an `nn` model the two graphs must be equal
too, which finds a clock. A built-in model runs no such code, and is traced once.

Comparing the graphs alone would miss a counter that acts at step 100. Following every attribute would reach loggers and other people's caches.

**False alarms on the way.**

| Refused | Because | Now |
|---|---|---|
| a built-in Llama, now and then | a test library's callback of the garbage collector ran during the pass, and kept a time in a global | nothing is collected during the first pass |
| GPT-2 from transformers | its code names `__dict__` and `warnings`, which counts changes to its filters | a library's module is followed only to its generators |
| a model that logs through rich or tqdm | their counters and temporary names were taken for the model's | an installed package's globals count only if some layer comes from it, or a call into it returns something |
| a model that updates a progress bar | the bar's own code names its count | names in tqdm and rich count only if the model asks the bar for something |
| a model whose settings are in a dict that another thread writes to | the dict is compared whole | a change must repeat in a third pass, and not happen during a pause |

**Limits.** State in C, more than 10 references deep, or past a container's first 1,000 items isn't seen. Under the user's own profiler, only the modules'
own methods and functions count as the code that ran.
