"""Switches off the one of lockstep's mechanisms that WITHOUT names, in a host's processes."""

import os

match os.environ.get("WITHOUT"):
    case "directions":
        from samebits.zero.held_directions import HeldDirections

        HeldDirections.hold = lambda *_: None
    case "shards":
        from samebits.cluster.host.holding import Holding

        Holding.for_load = Holding.for_next_save = lambda _, store: store
    case "state":
        from samebits.training.kept_state import KeptState, LeftState

        KeptState.left_at = lambda _, step: LeftState(step)
    case "early-passes":
        from samebits.cluster.protocol import early_passes

        early_passes.may_begin_early = lambda *_: False
    case "handover":
        from samebits.cluster.protocol import handover

        handover.with_donors = lambda *_: None
