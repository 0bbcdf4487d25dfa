"""Checkpoints: shards, manifests and chains, and how they are committed, kept and deleted."""
