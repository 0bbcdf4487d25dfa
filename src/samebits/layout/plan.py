"""The old place of `planning.plan`."""

from samebits.planning.plan import plan

__all__ = ["plan"]
