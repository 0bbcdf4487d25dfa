"""The commands that only read a run: they check, replay and describe it."""
