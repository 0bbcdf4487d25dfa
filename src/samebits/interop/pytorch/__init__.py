"""Models from PyTorch. The modules that import it are loaded only once a job needs them.

`model` takes a module through the steps. `capture` makes a list of calls, `recognition` finds in it
what our kernels do in one pass, `splits` chooses the TP splits, and `translation` records it all
through nn. `eager` runs the module itself, for the check in `reference/imports.py`.
"""
