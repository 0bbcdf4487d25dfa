"""Holds up the first rank that reaches a named moment, so that a storm can strike just then."""

import os
import time
from contextlib import suppress
from pathlib import Path


def lay(folder):
    """A file named after a moment arms its trap.

    The rank that springs it appends its own id, and waits until the storm has removed the file.
    """
    from samebits.cluster.protocol.fleet.committer import FleetCommitter
    from samebits.cluster.protocol.fleet.monitor import FleetMonitor
    from samebits.fleet.compute.rank import ComputeRank
    from samebits.fleet.compute.stream import Stream
    from samebits.fleet.host import acquire
    from samebits.fleet.host.files import FileWriter
    from samebits.fleet.host.update import Updater
    from samebits.store.checkpoints.snapshot import Snapshot
    from samebits.store.fed_rows import FedRows
    from samebits.training.compute.integer import IntegerCompute
    from samebits.training.compute.replica import Replica
    from samebits.zero.sharded_optimizer import ShardedOptimizer

    def before(kind, method, moment, when=lambda *_: True):
        original, file = getattr(kind, method), Path(folder, moment)

        def trapped(*arguments, **named):
            with suppress(FileNotFoundError):
                sprung = when(*arguments) and file.rename(f"{file}.{os.getpid()}")
                while sprung and sprung.exists():
                    time.sleep(0.01)
            return original(*arguments, **named)

        setattr(kind, method, trapped)

    before(IntegerCompute, "retry", "step 1")  # Its first try has measured the quanta.
    before(Replica, "backward", "a pass")  # With integer sums, it has claimed its next leaf too.
    before(ShardedOptimizer, "update", "an update")  # With a delay, the next step is under way.
    before(Replica, "score_rows", "an evaluation")
    before(Snapshot, "write", "a save")
    before(FedRows, "_write", "a feed")  # The function has returned.
    before(FedRows, "use", "its rows")  # They are stored.
    # The same moments in the fleet's step, where the last two are the host process's
    before(Stream, "begin_leaf", "step 1", lambda _, order, *more: order.step == 1)
    before(Stream, "begin_leaf", "a pass")
    before(ComputeRank, "_score", "an evaluation")
    before(Updater, "updated", "an update")
    before(FileWriter, "write_state", "a save")
    before(FileWriter, "write_sums", "an increment")
    before(acquire.Rebuilder, "rebuild", "a rebuild")
    before(acquire, "hand_over", "a hand-over")
    before(acquire, "piece_of", "a later piece", lambda _, request: request.start)
    before(acquire, "take_states", "an inheritance")
    # These are the leader's.
    before(FleetMonitor, "__init__", "a takeover")  # Its generation is in the log.
    before(FleetMonitor, "on_members", "a change's entry")  # which is in the log too
    before(FleetCommitter, "_on_logged", "a commit")  # The log has the record, but no increment.
    before(FleetCommitter, "_on_increment", "an apply")  # No owner has heard of the commit.
