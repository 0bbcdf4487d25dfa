"""The offsets of integer sums in a spec without `unbiased_sums`."""

import numpy as np

from samebits.arithmetic.floats import Array
from samebits.spec import Spec

_GOLDEN = 0.618033988749895


def fixed_places(spec: Spec, step: int, uses: int) -> Array:
    """Those of a run of release 0.5.0 or earlier, which are the same in every step."""
    leaves = spec.leaves(step)
    turns = np.arange(uses)[:, None] * (_GOLDEN if spec.use_offsets else 0.0)
    return np.asarray(((np.arange(leaves) + 0.5) / leaves + turns) % 1)
