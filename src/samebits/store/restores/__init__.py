"""What keeps a run's log and checkpoints in agreement after either is restored."""
