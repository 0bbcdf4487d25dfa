"""Attention of new tokens to the keys and values that their sequences have in the cache."""

from typing import Any

import numpy as np

from samebits.arithmetic import kernels
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.calls.caches import CachePool
from samebits.graph.finite_masks import require_hidden, squared_lengths
from samebits.graph.nodes import Node


def check_the_mask(
    node: Node, pool: CachePool, name: str, q: Array, k: Array, group: int, first: int
) -> None:
    """The cache keeps the queries' lengths too, since a new key is hidden from old queries."""
    pool.write(name, squared_lengths(q, k, group, first))
    for cache, where in pool.new:
        places = cache.places(0, cache.length + where.stop - where.start)
        require_hidden(node, pool.arrays[name][None, :, places].swapaxes(1, 2))


def attend(
    out: Array,
    q: Array,
    pool: CachePool,
    names: tuple[str, str],
    window: int,
    sinks: Array | None = None,
    positions: Array | None = None,
    **options: Any,
) -> None:
    """`names` are those of the pool's keys and values, which already hold the new tokens' own."""
    count = len(pool.places)
    if count < out.shape[1]:
        out[:, count:] = 0
    if count == len(pool.new):
        # Each sequence has one new token, so one call serves all. Its keys are the whole pool.
        offsets, limits = pool.spans(window)
        if (key := (id(out), count)) not in pool.bound:
            whole = (pool.arrays[name].swapaxes(0, 1) for name in names)
            k, v = (np.broadcast_to(x, (count, *x.shape)) for x in whole)
            rows = out[0, :count, None], q[0, :count, None], k, v
            options["sinks"] = None if sinks is None else sinks[0, :count, None]
            options["positions"] = None if positions is None else positions[0, :count, None]
            options |= {"offsets": offsets, "spans": limits}
            if options["operands"] == Format.INT8:
                options["bands"] = pool.bands(names)
            pool.bound[key] = kernels.attention.bind(*rows, **options)
        pool.bound[key]()
        return
    for cache, where in pool.new:
        at = np.arange(where.stop - where.start, dtype=np.int32) + cache.length
        places = cache.places(0, cache.length + len(at))
        k, v = (pool.arrays[name][None, :, places].swapaxes(1, 2) for name in names)
        spans = np.stack([at - (window - 1), at + 1])[:, None] if window else None
        own = out[:, where], q[:, where], k, v
        options["sinks"] = None if sinks is None else sinks[:, where]
        kernels.attention(*own, offsets=at[:1], spans=spans, **options)
