"""ZeRO: each rank owns a shard of the master weights, the moments and the summed gradients.

In the order of `training.worker.Worker.step`:

    accumulator        backward adds a replica's micro-batches into its gradient buffers
    reduce_scatter     each full bucket is summed at its owners, while backward goes on
    whole_matrices     with Muon, each matrix visits one host to be orthogonalized
    sharded_optimizer  an owner updates its shard, once the step's totals are all-reduced
    all_gather         the new weights go to every host, while the next forward pass begins

And what those stand on:

    partition          which rank owns each block, and which relays for it on other hosts
    buckets            which gradients leave together, and where they lie
    shipments          how a host's ranks tell each other of finished buckets
    owner_sums         how an owner adds subtrees, in whatever order they arrive
    exponents          gradients in fewer bytes, for a slow link
    memory             the weights, gradient buffers and barriers that a host's ranks share
    snapshot           a shard as a checkpoint sees it

As in DeepSpeed's stage 2, a replica with one micro-batch keeps only a few buckets of its gradient.
Sums follow one fixed tree over the batch, so owners receive subtrees directly and nothing is summed
around a ring. The working weights are held once for each host, not for each rank. The ranks with
one `tp_rank` are a data-parallel group.
"""
