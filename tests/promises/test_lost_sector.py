"""A total waits for long, and must show the loss of a whole sector as well as a flipped bit."""

from pathlib import Path

import numpy as np
import pytest

from tests.fleet.conftest import run  # noqa: F401
from tests.promises.bad import environment, illness

SECTOR = 128  # values


def lose_a_sector(file):
    """Once, a sector of a whole total reads as zeros. Its values added up to zero."""
    from samebits.fleet.host.totals import Total

    def add(total, *arguments, real=Total.add, **named):
        real(total, *arguments, **named)
        if total.is_whole and illness(file) == "armed":
            values = total.sums.reshape(-1)
            sectors = values[: values.size // SECTOR * SECTOR].reshape(-1, SECTOR)
            for lost in np.flatnonzero(sectors.any(1) & (sectors.sum(1) == 0))[:1]:
                sectors[lost] = 0
                Path(file).write_text("lost")

    Total.add = add


@pytest.mark.slow
def test_a_lost_sector_of_a_total_changes_no_step(run, monkeypatch):  # noqa: F811
    for each in environment(file := run.trap("sector"), "lose_a_sector", __name__):
        monkeypatch.setenv(*each.split("=", 1))
    run.overrides += ("model.dim=64", "model.ffn=128")
    # The owner's machine is then in doubt, so its steps need others for a recheck.
    run.works_on([run.join(1, prefix=("env", f"NODE_NAME=m{x}")) for x in range(3)])
    file.write_text("armed")
    run.wait(lambda: illness(file) == "lost", "a lost sector")
    run.takes_steps(6)
    run.check()
