"""Attention with grouped queries, rotary positions and a key/value cache.

A TP rank holds whole query heads, but only columns of the keys and values. Where those are not
whole heads, it gathers the heads that its queries use, and gets the gradient of its columns back.
"""

from functools import lru_cache

import numpy as np

from samebits.arithmetic import elementary, kernels, random, tree
from samebits.arithmetic.floats import Array
from samebits.arithmetic.precision import Format
from samebits.calls.builder import Builder, Decoding, Run
from samebits.calls.site import Gradient, Lowered, Site
from samebits.calls.views import View
from samebits.graph.finite_masks import require_hidden, squared_lengths
from samebits.graph.nodes import Node
from samebits.graph.ops.attention import Settings, learning_inputs, optional_inputs
from samebits.runtime import documents
from samebits.runtime.ops import cached_attention
from samebits.tensor_parallel.collectives import all_gather, all_gather_stacked


@lru_cache(maxsize=8)
def _rotary_tables(frequencies: bytes, length: int) -> tuple[Array, Array]:
    angles = np.arange(length, dtype=np.float64)[:, None] * np.frombuffer(frequencies, np.float32)
    return elementary.cos(angles).astype(np.float32), elementary.sin(angles).astype(np.float32)


def _dropout_seeds(out: Array, run: Run, name: str, per_row: int, heads: int, first: int) -> None:
    start = run.first_row * per_row * heads
    words = random.words(run.seed, name, run.step, start, len(out) * heads)
    out[...] = words.reshape(-1, heads)[:, first : first + out.shape[1]]


def _angles_at(cos: Array, sin: Array, frequencies: bytes, positions: Array) -> None:
    """The tables grow by doubling, so that few are made."""
    tables = _rotary_tables(frequencies, max(256, 1 << int(positions.max()).bit_length()))
    cos[...], sin[...] = (table[positions] for table in tables)


def _check_the_mask(node: Node, q: Array, k: Array, group: int, first: int) -> None:
    require_hidden(node, squared_lengths(q, k, group, first))


def attention(b: Builder, site: Site) -> Lowered:
    return _Heads(b, site).lower()


class _Heads:
    """One rank's part of one attention node."""

    def __init__(self, b: Builder, site: Site) -> None:
        self.b, self.site = b, site
        self.heads, self.causal, self.window = Settings(*site.node.ints)
        self.frequencies, self.documents, self.mask = optional_inputs(site.types, site.inputs)
        self.key_dim, self.value_dim = (
            x.shape[2] // self.heads for x in (site.types[0], site.type)
        )
        kv_heads = site.types[1].shape[2] // self.key_dim
        self.group = self.heads // kv_heads
        tp_size, tp_rank = (1, 0) if site.type.split is None else (b.tp_size, b.tp_rank)
        self.held = self.heads // tp_size
        self.first = tp_rank * self.held
        self.used = range(self.first // self.group, -(-(self.first + self.held) // self.group))
        self.spans_ranks = kv_heads % tp_size != 0
        leaves, rows, self.length, _ = site.inputs[0].shape
        self.sequences, self.format = leaves * rows, b.precision.attention
        self.positions = documents.positions(b, self.sequences, self.length, self.documents)

    def lower(self) -> Lowered:
        b, site = self.b, self.site
        scale, rate, *penalty = site.node.floats
        q = self._rotated(self._by_head(site.inputs[0], self.key_dim))
        k = self._rotated(self._used_heads(site.inputs[1], self.key_dim, "keys"))
        v = self._used_heads(site.inputs[2], self.value_dim, "values")
        q, k, v = (self._by_sequence(x) for x in (q, k, v))
        if penalty:
            self._check_the_mask(q, k)
        options: dict[str, object] = {
            "group": self.group,
            "first": self.first % self.group,
            "operands": self.format,
            "causal": bool(self.causal),
        }
        sinks = [b.packed(x) for x in site.inputs[3 : learning_inputs(site.types)]]
        if sinks:
            options["sinks"] = sinks[0].reshape(*q.shape[:3])
        places = {"positions": self.positions} if self.format is Format.INT8 else {}
        if b.decoding:
            return self._decode(b.decoding, q, k, v, scale=scale, **options, **places), None
        if self.window or self.documents:
            options["spans"] = documents.spans(b, self.positions, self.window)
        if self.mask:
            options["visible"] = visible = b.new(self.positions.shape, np.int32)
            b.call(np.not_equal, b.packed(self.mask).reshape(*visible.shape), 0, visible.written)
        if rate and b.training:
            seeds = b.new((self.sequences, self.held), np.uint32)
            where = site.type.shape[0] // site.type.batch, self.heads, self.first
            b.call(_dropout_seeds, seeds.written, b.run, site.node.name, *where)
            options |= {"dropout": rate, "seeds": seeds}
        operands = q.operand(self.format), k.operand(self.format), v.operand(self.format)
        out = b.new((*q.shape[:3], self.value_dim))
        b.call(kernels.attention, out.result, *operands, scale, **options, **places)
        b.calls[-1].attention_of = site.number

        def backward(dy: View) -> list[Gradient]:
            dy = b.packed(dy).reshape(*out.shape)
            each = [b.new(x.shape) for x in (q, q, out)]
            results = (x.result for x in each)
            dsinks = [b.new(x.shape) for x in sinks]
            b.call(
                kernels.attention_backward,
                *results,
                dy.operand(self.format),
                *operands,
                scale,
                **options | {"operands": site.format},
                **({"dsinks": dsinks[0].reshape(*q.shape[:3]).written} if sinks else {}),
            )
            dq, dk, dv = (x.reshape(-1, *x.shape[2:]) for x in each)
            dq = self._rotated(dq, inverse=True)
            dk = self._rotated(self._shared(dk, "keys"), inverse=True)
            dk = self._own_columns(dk, site.inputs[1])
            dv = self._own_columns(self._shared(dv, "values"), site.inputs[2])
            shapes = (x.shape for x in site.inputs)
            gradients: list[Gradient] = [b.packed(x).reshape(*next(shapes)) for x in (dq, dk, dv)]
            gradients += dsinks
            return gradients + [None] * (len(site.inputs) - len(gradients))

        return out.reshape(*b.shape(site.type)), backward

    def _check_the_mask(self, q: View, k: View) -> None:
        b, node = self.b, self.site.node
        heads = self.group, self.first % self.group
        if b.decoding:
            name = f"lengths/{self.site.number}"
            b.call(cached_attention.check_the_mask, node, b.decoding.pool, name, q, k, *heads)
        else:
            b.call(_check_the_mask, node, q, k, *heads)

    def _by_head(self, x: View, dim: int) -> View:
        return self.b.packed(x).reshape(self.sequences * self.length, -1, dim)

    def _by_sequence(self, x: View) -> View:
        return self.b.packed(x).reshape(self.sequences, self.length, *x.shape[1:])

    def _used_heads(self, x: View, dim: int, what: str) -> View:
        """The key or value heads that this rank's queries use."""
        if not self.spans_ranks:
            return self._by_head(x, dim)
        whole = self.b.rows(all_gather(self.b, f"{self.site.label}.{what}", x, 3))
        # Copied even by a rank that uses all heads, so that all let go of `whole` together.
        used = whole.cut(1, self.used.start * dim, self.used.stop * dim)
        out = self.b.new(used.shape)
        self.b.call(kernels.convert, out.result, used)
        return self._by_head(out, dim)

    def _shared(self, x: View, what: str) -> View:
        """For each head that this rank uses, the tree over all query heads that share it."""
        b, group, merges = self.b, self.group, tree.leaf_merges(self.group)
        dim = x.shape[-1]
        if group == 1:
            return x
        if not self.spans_ranks:
            sharers = x.reshape(-1, group, dim)
            out = b.new((sharers.shape[0], dim))
            b.call(kernels.add, out.result, [sharers.at(1, i) for i in range(group)], merges)
            return out.reshape(x.shape[0], -1, dim)
        everyone = all_gather_stacked(b, f"{self.site.label}.{what}.backward", x)
        out = b.new((x.shape[0], len(self.used), dim))
        for index, head in enumerate(self.used):
            places = (divmod(head * group + i, self.held) for i in range(group))
            values = [everyone.at(0, rank).at(1, local) for rank, local in places]
            b.call(kernels.add, out.at(1, index).written, values, merges)
        return out

    def _own_columns(self, x: View, own: View) -> View:
        """This rank's columns of `x`. They always lie within the heads that its queries use."""
        if not self.spans_ranks:
            return x
        width = own.shape[-1]
        start = self.b.tp_rank * width - self.used.start * x.shape[-1]
        return x.reshape(x.shape[0], -1).cut(1, start, start + width)

    def _rotated(self, x: View, inverse: bool = False) -> View:
        b = self.b
        if self.frequencies is None:
            return x
        frequencies = self.frequencies.buffer.outside
        if not isinstance(frequencies, np.ndarray):
            raise TypeError("rotary frequencies must be a constant")
        if b.decoding:
            cos, sin = self._angles(b.decoding, frequencies.tobytes())
            rows = b.fixed(np.arange(self.length, dtype=np.int32))
        else:
            cos, sin = map(b.fixed, _rotary_tables(frequencies.tobytes(), self.length))
            rows = self.positions.reshape(-1)
        out = b.new(x.shape)
        b.call(kernels.rotary, out.result, x, cos, sin, rows, inverse)
        return out

    def _angles(self, decoding: Decoding, frequencies: bytes) -> tuple[View, View]:
        """Rotary tables with a row for each new token, which all layers share."""
        if frequencies not in decoding.angles:
            cos, sin = (self.b.new((self.length, len(frequencies) // 4)) for _ in range(2))
            positions = self.positions.reshape(-1)
            self.b.call(_angles_at, cos.written, sin.written, frequencies, positions)
            decoding.angles[frequencies] = cos, sin
        return decoding.angles[frequencies]

    def _decode(self, decoding: Decoding, q: View, k: View, v: View, **options: object) -> View:
        b, dtype = self.b, self.format.dtype
        names = f"keys/{self.site.number}", f"values/{self.site.number}"
        for name, x in zip(names, (k, v), strict=True):
            if x.buffer.dtype != dtype:
                x, exact = b.new(x.shape, dtype), x
                b.call(kernels.convert, b.rows(x).written, b.rows(exact).operand(self.format))
            b.call(decoding.pool.write, name, x)
        out = b.new((*q.shape[:3], self.value_dim))
        arguments = out.result, q.operand(self.format), decoding.pool, names, self.window
        b.call(cached_attention.attend, *arguments, **options)
        return out.reshape(*b.shape(self.site.type))
