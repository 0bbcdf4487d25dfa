"""What each rank runs: `loop` is the step loop, `worker` the step, and `spawn` starts the ranks."""
