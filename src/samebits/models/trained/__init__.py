"""A run's weights, read back: for inference, for export, and for another job to start from."""
