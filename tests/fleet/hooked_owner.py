"""`tests.fleet.hooked`, with owners that err outside any kernel, so that no spot check sees it.

A file named `wrong update` or `wrong rebuild`, with a session's id at its end, spoils that host's.
"""

import os
import sys
from pathlib import Path

from tests.fleet import hooked  # first, since it sets the environment

# isort: split
import numpy as np

from samebits.cli import main
from samebits.cluster.protocol.fleet import tracker
from samebits.fleet.host.update import Updater
from samebits.fleet.table import paces


def install(traps):
    def updated(updater, spec, old, decision, gradient, *is_hashed, real=Updater.updated):
        def doubled(rows):
            return gradient(rows) * np.float32(2)

        (traps / f"update {decision.step} of {old.shard.size} values.{os.getsid(0)}").touch()
        trap = traps / f"wrong {'rebuild' if is_hashed else 'update'}.{os.getsid(0)}"
        return real(
            updater, spec, old, decision, doubled if trap.exists() else gradient, *is_hashed
        )

    hooked.install(traps)
    Updater.updated = updated
    paces.LEAST_PACE = paces.MOST_PACE = 1.0  # A starved host would hand its shards over.
    tracker.is_long = lambda *arguments: False  # A later base would have the wrong state.


if __name__ == "__main__":
    install(Path(sys.argv[1]))
    main(sys.argv[2:])
