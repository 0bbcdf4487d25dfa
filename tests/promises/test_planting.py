"""Storms patch the source by name, and most run only on demand. So a rename must show here."""

import subprocess
import sys

from tests.promises.bad import environment
from tests.promises.storm import PLANTED


def test_every_trap_and_condition_can_be_planted(tmp_path):
    planted = environment(tmp_path / "traps", "lay", "tests.promises.traps")
    for name in "fleet_step", *PLANTED:
        planted += environment(tmp_path / "job.toml", name, "tests.promises.conditions")
    done = subprocess.run(["env", *planted, sys.executable, "-c", ""], capture_output=True)
    assert (done.returncode, done.stderr) == (0, b"")
