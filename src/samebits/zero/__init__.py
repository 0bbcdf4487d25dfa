"""ZeRO: reduce-scatter the gradients, update each shard at its owner, all-gather the weights."""
