"""FSDP2's collectives as all-to-alls, which Gloo runs on every connection at once.

Gloo's own reduce-scatter is an all-reduce that drops most of its result, so it sends twice the
bytes. These give PyTorch what an expert would write for it.
"""

import torch
from torch import distributed
from torch.distributed.fsdp._fully_shard._fsdp_collectives import (
    DefaultAllGather,
    DefaultReduceScatter,
)


class AllGather(DefaultAllGather):
    def __call__(self, output_tensor, input_tensor, group, async_op=False):
        copies = input_tensor.repeat(group.size())
        return distributed.all_to_all_single(output_tensor, copies, group=group, async_op=async_op)


class ReduceScatter(DefaultReduceScatter):
    def __call__(self, output_tensor, input_tensor, group, op, async_op=False):
        parts = torch.empty_like(input_tensor)
        distributed.all_to_all_single(parts, input_tensor, group=group)
        combine = torch.mean if op == distributed.ReduceOp.AVG else torch.sum
        combine(parts.view(group.size(), -1), 0, out=output_tensor)
