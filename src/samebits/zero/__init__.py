"""ZeRO: each rank owns a shard of the master weights, the moments and the summed gradients.

In the order of `training.worker.Worker.step`:

    tree/              the reduce-scatter of the gradients to their owners, while backward runs
    integer/           or the same for `train.gradients = "integer"`
    summed_gradients   where either leaves an owner's rows of the batch's gradient
    whole_matrices     with Muon, each matrix visits one host to be orthogonalized
    sharded_optimizer  an owner updates its shard, once the step's totals are all-reduced
    all_gather         the new weights go to every host, while the next forward pass begins

And what those stand on:

    partition          which rank owns each block, and which relays for it on other hosts
    buckets            which gradients leave together
    memory             the partition and the weights, which a host's ranks share
    working_copy       those weights, held once for each host, and not for each rank
    weight_shards      an owner's rows of them, with their checksums
    differences        new weights in fewer bytes, between machines

The ranks with one `tp_rank` in one pipeline stage are a data-parallel group. See layout/stages.py.
"""
