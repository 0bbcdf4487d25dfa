"""The tree, kernels, elementary functions and random numbers."""
