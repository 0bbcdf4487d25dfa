"""A plain interpreter of the graph, which follows docs/canonical-order/operations.md line by line.

It takes one leaf at a time on ordinary arrays, and shares no code with the runtime or with tensor
parallelism, so a mistake there can't hide by being in both. `interpreter` walks the graph, `layers`
and `operations` have each node's forward and backward pass, and `primitives` calls the kernels.

To add an operation, write one function like its neighbours and list it in `interpreter.RULES`.
A precision is a value in `arithmetic.precision`, which `primitives` hands to the kernels.
An optimizer rule needs nothing here: the reference trainer applies it to whole arrays.
"""
