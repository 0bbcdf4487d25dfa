"""Models from PyTorch. The modules that import it are loaded only once a job needs them.

`capture` makes a list of calls, `folding` works out the constant ones, `patterns` and `attention`
find what our kernels do in one pass, `splits` chooses the TP splits, and `model` records it all
through nn. `eager` runs the module itself, for the check in `reference/imports.py`.
"""
