"""The peer: the same jobs in PyTorch, tuned as far as we could."""
