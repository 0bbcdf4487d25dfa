"""Seeded faults come one upon another, whether or not the fleet is over the last."""

import signal
import time
from random import Random

import pytest

import samebits
from tests.cluster.real import kill
from tests.fleet.real import UNDELAYED, processes_of, signal_all

FAULTS = "join", "kill", "notice", "pause", "kill a process", "flip frame"
FEWEST, MOST, ROUNDS = 3, 5, 14


@pytest.mark.slow
@pytest.mark.parametrize(
    ("seed", "recipe"), [(0, ()), (1, ()), (2, ()), (4, UNDELAYED), (5, ("train.batch=32",))]
)
def test_every_step_has_the_references_digest(run, seed, recipe):
    random = Random(seed)
    run.overrides += (*recipe, "model.tied=true", "train.precision=int8")
    run.shape(copies=1 + seed % 2, spool_bytes=random.choice([20_000, 1 << 20]))
    hosts = run.begin(FEWEST + 1)
    for _ in range(ROUNDS):
        fault, host = random.choice(FAULTS), random.choice(hosts)
        if fault in ("kill", "notice"):
            hosts.remove(host)
            signal_all(signal.SIGKILL if fault == "kill" else signal.SIGTERM, host)
        elif fault == "pause":
            signal_all(signal.SIGSTOP, host)
            time.sleep(4 * random.random())
            signal_all(signal.SIGCONT, host)
        elif fault == "kill a process":
            kill(*random.sample(sorted(pids := processes_of(host)), min(1, len(pids))))
        elif fault == "flip frame":
            run.trap(f"flip frame.{host.pid}").touch()
        if len(hosts) < FEWEST or (fault == "join" and len(hosts) < MOST):
            hosts += run.hosts(1)
        time.sleep(random.random())
    run.takes_steps(5)
    assert not any("Traceback" in each.output for each in run.launchers)
    signal_all(signal.SIGKILL, *run.launchers)
    run.check()
    assert run.fleets[0] and samebits.verify(run.url).problems == ()
