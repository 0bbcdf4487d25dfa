"""PyTorch modules as samebits models. Only `capture` and `published` import PyTorch.

`capture` makes a list of calls, `folding` works out the constant ones, `patterns` and `attention`
find what our kernels do in one pass, `splits` chooses the TP splits, and `model` records it all
through nn.
"""
