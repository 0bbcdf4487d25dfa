"""A rank's load of a checkpoint: from what hosts have kept, and the rest from the store."""

import time
from functools import partial

from samebits.cluster.host.rank_context import RankContext
from samebits.cluster.host.shard_exchange import ShardExchange
from samebits.cluster.host.state_exchange import StateExchange
from samebits.store.checkpoints.frozen import FrozenWeights
from samebits.store.log.loading import Loading, Source
from samebits.store.log.parts import Checkpoint
from samebits.system import shared
from samebits.training.worker import Worker


def load_state(
    context: RankContext,
    worker: Worker,
    frozen: FrozenWeights,
    checkpoint: Checkpoint,
    *increments: Checkpoint,
) -> Loading:
    """The manifest takes tens of megabytes in each rank, so nothing keeps it past this call."""
    holding, rank, span = context.holding, worker.rank, worker.mesh.timeline.span
    first = rank == context.layout.ranks_on(context.host).start
    set_up = time.perf_counter() - context.began
    with span("manifest"):
        manifest = holding.manifest(context.store, checkpoint, first)
    decoded = time.perf_counter() - context.began
    owners = context.memory.relayed[rank]
    frozen.follow(manifest, rank, context.layout.size)
    exchange = ShardExchange(worker, owners, holding, context.began, frozen.read_shard)
    left = StateExchange(worker, context.memory, context.began)
    owned = worker.state
    rest = partial(owned.loader.read_chain, context.store, manifest, exchange.read, increments)
    last = increments[-1] if increments else checkpoint
    with span("kept state"):
        is_filled = bool(context.plan.chain) and left.read(
            last.step, bool(increments), rest, bool(context.plan.donors)
        )
    if not (is_filled and owned.start_if_state_is(last)):
        left.own = left.peers = Source()
        owned.load(context.store, manifest, exchange.read, increments)
    if first:
        holding.after_load()
        context.memory.left.release_all()
    if (state := context.memory.state) and state.is_tight:
        shared.will_use(state.spaces[rank])
    checked = time.perf_counter() - context.began
    sources = exchange.own + left.own, exchange.peers + left.peers, exchange.store
    return Loading(set_up, decoded, *sources, checked, *owned.kept_weights.bytes_kept_and_sent())
