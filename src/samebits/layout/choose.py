"""The old place of `planning.choose`."""

from samebits.planning.choose import choose_layout

__all__ = ["choose_layout"]
