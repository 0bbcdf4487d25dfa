"""Tensor parallelism, as in Megatron: the ranks of a TP group split each layer between them.

linear          column- and row-parallel layers
embedding       the vocabulary-parallel embedding
cross_entropy   the vocabulary-parallel loss
peaks           the entries of an output layer's gradient that stay exact in int8
collectives     `all_reduce` and `all_gather`, which those put into a rank's program
shared_memory   a group inside one host
tcp             a group that spans hosts
grid            how ranks that share memory divide a product
barriers        where ranks that share memory wait for each other

Each operation in graph/ops says on which axis its inputs and its result are split. Attention is
split by heads, in runtime/ops/attention.py. A group's interface is in calls/group.py.
"""
