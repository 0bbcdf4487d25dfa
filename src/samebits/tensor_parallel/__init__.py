"""Tensor parallelism: ranks that split each layer between them."""
