"""Builds a large job's manifests, tables and messages with no weights, and shows each one's limit.

It uses the layout that the job would get, its real partition, and the real encoders and decoders.
"""

import math
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace

import click
import msgspec

from samebits import job as jobs
from samebits.arithmetic.tree import Span
from samebits.cluster.host.control_channel import ControlChannel
from samebits.cluster.protocol.chain_tracker import MOST_STEPS_FOR_BYTES
from samebits.cluster.protocol.messages import Written
from samebits.config import LayoutWishes
from samebits.layout.layout import HostShape, Layout
from samebits.optim.optimizer import state_shapes
from samebits.planning.choose import choose_layout
from samebits.results import digest, metrics
from samebits.spec import Spec
from samebits.store.backends.files import MAX_DOCUMENT_BYTES
from samebits.store.checkpoints.manifests import Manifest, decode_manifest
from samebits.store.checkpoints.shards import SHARD_BYTES, Shard, StoredBlock, _ranges_of, batches
from samebits.store.checkpoints.sums import MOST_RUN_BLOCKS
from samebits.store.hashed import CHECKPOINT_FORMAT, encode_hashed
from samebits.training.totals import Totals, TotalsMemory
from samebits.zero.buckets import Buckets
from samebits.zero.partition import Partition, Piece

HASH = "f" * 64
Sizes = Iterator[tuple[int, int]]  # each block's id and bytes


def shards_of(
    layout: Layout, partition: Partition, sizes: Callable[[Piece], Sizes], step: int, has_sums: bool
) -> tuple[Shard, ...]:
    shards = []
    for rank in range(layout.size):
        own = sorted(each for piece in partition.owned_by(rank) for each in sizes(piece))
        for part, run in enumerate(batches([size for _, size in own], SHARD_BYTES)):
            ranges = _ranges_of([StoredBlock(id, size, "") for id, size in own[run]])
            shards.append(Shard(step, 9999, rank, part, HASH[:32], ranges, has_sums=has_sums))
    return tuple(shards)


def manifests(spec: Spec, layout: Layout) -> dict[str, Manifest]:
    """A full checkpoint's, and that of the last increment in a long chain."""
    partition = Partition(spec.graph, layout, Buckets(spec.graph, layout))

    def of_state(piece: Piece) -> Sizes:
        row = 4 * sum(map(math.prod, state_shapes(spec, piece.info, 1)))
        return ((block.id, row * (block.stop - block.start)) for block in piece.blocks)

    def of_sums(piece: Piece) -> Sizes:
        for at in range(0, len(piece.blocks) * piece.info.trainable, MOST_RUN_BLOCKS):
            run = piece._replace(blocks=piece.blocks[at : at + MOST_RUN_BLOCKS])
            yield run.blocks[0].id, math.prod(run.shape)  # a byte a value

    step = 100_000
    full = Manifest(HASH, step, 9999, HASH, shards_of(layout, partition, of_state, step, False))
    chain = (full.checkpoint(HASH),)
    for later in range(step + 1, last := step + MOST_STEPS_FOR_BYTES):
        chain += (Manifest(HASH, later, 9999, HASH, (), chain=chain).checkpoint(HASH),)
    sums = shards_of(layout, partition, of_sums, last, True)
    return {
        "a full save": full,
        "an increment": Manifest(HASH, last, 9999, HASH, sums, chain=chain),
    }


def largest_totals(spec: Spec, layout: Layout) -> Totals:
    """Every metric is near float32's largest square, and every parameter has saturated."""
    graph, hosts, huge = spec.graph, range(len(layout.ranks)), str(2**300)
    names = [use.parameter for use in graph.uses if graph.integer_sums]
    return Totals(
        "step 100000",
        layout.size,
        losses=tuple((Span(at, at + 1), 0.1) for at in range(0, graph.leaves, 2) if names),
        squares=huge,
        compute=dict.fromkeys(hosts, 0.1),
        partial_digest=digest.add([]).tobytes(),
        named=dict.fromkeys(metrics.names(graph), (huge, 2**40)),
        rows=dict.fromkeys(hosts, graph.batch),
        peaks=dict.fromkeys(names, 0.1),
        saturated=frozenset(names),
    )


def sizes_and_limits(spec: Spec, layout: Layout) -> Iterator[tuple[str, int, int]]:
    yield "the spec", len(spec.encode()), MAX_DOCUMENT_BYTES
    for name, manifest in manifests(spec, layout).items():
        data, hash = encode_hashed(manifest, CHECKPOINT_FORMAT)
        decode_manifest(SimpleNamespace(path=str), manifest.checkpoint(hash), data)
        yield f"the manifest of {name}", len(data), MAX_DOCUMENT_BYTES
        by_host: dict[int, list[Shard]] = {}
        for shard in manifest.shards:
            by_host.setdefault(layout.host_of(shard.rank), []).append(shard)
        reports = (Written(9999, manifest.step, tuple(own)) for own in by_host.values())
        largest = max(len(msgspec.msgpack.encode(report)) for report in reports)
        yield f"a host's report of {name}", largest, ControlChannel.limit
    room = TotalsMemory(spec.graph, layout, 0)._slots.shape[1]
    yield "a step's totals", len(msgspec.msgpack.encode(largest_totals(spec, layout))), room


@click.command(help=__doc__)
@click.argument("config", type=click.Path(exists=True, path_type=Path))
@click.option("--hosts", default=256)
@click.option("--ranks", default=8, help="On each host.")
@click.option("--memory", default=128, help="Each host's, in GiB.")
def main(config: Path, hosts: int, ranks: int, memory: int) -> None:
    spec = jobs.load(config)[0].spec
    layout = choose_layout(spec, [HostShape(ranks, ranks, memory << 30)] * hosts, LayoutWishes())
    click.echo(layout.describe())
    found = list(sizes_and_limits(spec, layout))
    for name, size, limit in found:
        click.echo(f"{name:34} {size:12,} bytes, {size / limit:6.1%} of the limit")
    if any(size > limit for _, size, limit in found):
        raise click.ClickException("The job is over a limit.")


if __name__ == "__main__":
    main()
