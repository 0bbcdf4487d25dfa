"""A decoder with a fixed number of sequences, which tests extend by hand."""

import numpy as np

from samebits.calls.group import Sharing
from samebits.runtime.decoder import Decoder


class Slots:
    def __init__(self, graph, group, weights, count, capacity):
        if not isinstance(group, Sharing):  # Each host holds only its own rows.
            split = [info.name for info in graph.parameters if info.split]
            weights = weights | {x: np.split(weights[x], group.size)[group.index] for x in split}
        self.decoder = Decoder(graph, group, weights, {})
        self.caches = self.decoder.open([capacity] * count)

    @property
    def lengths(self):
        return [cache.length for cache in self.caches]

    def reset(self, slot):
        self.caches[slot].length = 0

    def extend(self, tokens):
        """The logits after each slot's new tokens, or zeros if it has none."""
        work = list(zip(self.caches, tokens, strict=True))
        self.decoder.fill([(cache, new[:-1]) for cache, new in work])
        (found,) = self.decoder.logits([(cache, new[-1:]) for cache, new in work])
        logits = np.zeros((len(work), found.shape[1]), np.float32)
        logits[[len(new) > 0 for new in tokens]] = found
        return logits
