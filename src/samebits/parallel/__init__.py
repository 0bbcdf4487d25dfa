"""The sharded step: who computes and owns what, and how gradients and weights move."""
