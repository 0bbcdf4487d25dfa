"""The known-answer test that each rank runs at start."""

import numpy as np

from samebits.errors import Diverged


def check() -> None:
    if (np.ones(1, np.uint32).view(np.float32) * np.float32(2)).view(np.uint32)[0] != 2:
        raise Diverged("This process flushes subnormal numbers to zero.")
