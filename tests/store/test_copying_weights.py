"""One host copies large starting weights to the run, and another finishes if it is killed."""

import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import numpy as np

from samebits.graph.nodes import Init, ParameterInfo
from samebits.models.arrays import FromArrays
from samebits.store import open_store
from samebits.store.starting import keep_weights
from tests.store.test_once import hurry_the_first_turn

ARRAYS = {f"w{number}": np.full(3, number, np.float32) for number in range(300)}
INFOS = [ParameterInfo(name, (3,), 3, False, False, True, Init("constant", 0)) for name in ARRAYS]


class KilledHalfway(FromArrays):
    def pieces(self):
        yield from islice(super().pieces(), len(ARRAYS) // 2)
        os.kill(os.getpid(), signal.SIGKILL)


def test_one_host_finishes_the_copy_of_one_that_was_killed(tmp_path, monkeypatch):
    hurry_the_first_turn(monkeypatch)
    command, copiers = [sys.executable, "-m", "tests.store.test_copying_weights", tmp_path], []
    killed = subprocess.run(command, cwd=Path(__file__).parents[2], check=False)
    assert killed.returncode == -signal.SIGKILL
    assert 0 < len(list(tmp_path.glob("weights/*"))) < len(ARRAYS)

    class Counted(FromArrays):
        def pieces(self):
            copiers.append(self)
            return super().pieces()

    def host(_):
        kept = keep_weights(open_store(tmp_path), Counted(ARRAYS).fitted(INFOS))
        return [kept.read(name, 0, 3).tobytes() for name in ARRAYS]

    with ThreadPoolExecutor(3) as hosts:
        assert list(hosts.map(host, range(3))) == [[x.tobytes() for x in ARRAYS.values()]] * 3
    assert len(copiers) == 1


if __name__ == "__main__":
    keep_weights(open_store(sys.argv[1]), KilledHalfway(ARRAYS).fitted(INFOS))
