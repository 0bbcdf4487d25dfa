"""Real hosts wait out a store that is down or silent for far longer than their time-out."""

import signal
import time

import pytest

from tests.cluster.real import Run
from tests.store.servers import Minio

TIMEOUT = 3


@pytest.mark.slow
@pytest.mark.parametrize("how", ["down", "silent"])
def test_the_generation_outlasts_the_outage(tmp_path, monkeypatch, how):
    (tmp_path / "minio").mkdir()
    minio = Minio(tmp_path / "minio").start()
    run = Run(tmp_path, minio.use(monkeypatch))
    try:
        launcher = run.train(2, 2, cluster__timeout=TIMEOUT)
        generation = run.goes_on().generation
        minio.stop() if how == "down" else minio.process.send_signal(signal.SIGSTOP)
        time.sleep(8 * TIMEOUT)
        minio.start() if how == "down" else minio.process.send_signal(signal.SIGCONT)
        run.goes_on()
        assert run.goes_on().generation == generation, run.causes
        assert "No host can use the store" in launcher.output
        run.check()
    finally:
        run.stop()
        minio.stop()


@pytest.mark.slow
@pytest.mark.parametrize("how", ["errs", "hangs"])
def test_the_generation_outlasts_a_directorys_outage_and_the_watchdog(run, how):
    launcher = run.train(2, 2, cluster__timeout=TIMEOUT, cluster__watchdog=4 * TIMEOUT)
    generation = run.goes_on().generation
    run.trap(f"store {how}").touch()
    time.sleep(8 * TIMEOUT)
    run.trap(f"store {how}").unlink()
    run.goes_on()
    assert run.goes_on().generation == generation, run.causes
    assert "No host can use the store" in launcher.output
    run.stop()
