"""The training loop and the step, as each rank runs them."""
