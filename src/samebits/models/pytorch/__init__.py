"""Models from PyTorch. Only `capture`, `guards`, `eager` and `published` import it.

`capture` makes a list of calls, `folding` works out the constant ones, `patterns` and `attention`
find what our kernels do in one pass, `splits` chooses the TP splits, and `model` records it all
through nn. `eager` runs the module itself, for the check in `reference/imports.py`.
"""
