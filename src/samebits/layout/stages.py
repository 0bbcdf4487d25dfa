"""The subtrees of one replica, as the totals carry them."""

from samebits.arithmetic.tree import Span

Stage = tuple[Span, ...]
