"""What evidence of wrong results does to a run's steps and machines. No I/O."""
