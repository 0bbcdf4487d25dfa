"""Train one neural network on many CPU processes, with the same bits as one process."""
