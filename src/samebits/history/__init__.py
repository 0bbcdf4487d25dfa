"""The commands that change a stored run, or make a new one from it."""
