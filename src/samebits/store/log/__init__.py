"""The run log: its entries, the fold that gives a run's state, and the lease."""
