"""What spot checks cost a fleet of three hosts with one core each, with them on and off in turn.

python journal/experiments/fleet_spot_checks.py STEPS REPEATS KEY=VALUE...
"""

import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.path.insert(0, str(ROOT := Path(__file__).parents[2]))

import samebits
from samebits import cli
from samebits.fleet.checks.host import HostChecks
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.fleet import switch

SETS = "train.gradients=integer", "train.delay=1", "optimizer.kind=muon", "checkpoint.sums=true"


def host(file, arguments):
    """Writes down what each round was charged, and its pieces' bytes."""
    sent = [0]

    def account(checks, real=HostChecks._account):
        with open(file, "a") as out:
            print(checks._cost, sent[0], file=out)
        sent[0] = 0
        real(checks)

    def submit(checks, process, batch, made, real=HostChecks._submit):
        sent[0] += made[0].nbytes
        real(checks, process, batch, made)

    HostChecks._account, HostChecks._submit = account, submit
    switch.turn_on()
    cli.main(arguments)


def measure(budget, steps, sets):
    with tempfile.TemporaryDirectory() as folder:
        run, costs = f"{folder}/run", Path(folder, "costs")
        costs.touch()
        line = [sys.executable, __file__, "host", costs, "join", ROOT / "benchmarks/small.toml"]
        line += ["--run", run, "--ranks=1", "--address=127.0.0.1", "--min-hosts=3"]
        line += [f"--until={steps}", f"--set=cluster.spot_checks={budget}"]
        line += [f"--set={each}" for each in (*SETS, *sets)]
        hosts = [
            subprocess.Popen(
                ["env", f"NODE_NAME=m{core}", "taskset", "-c", str(core), *line],
                stdout=subprocess.DEVNULL,
            )
            for core in sorted(os.sched_getaffinity(0))[:3]
        ]
        assert [each.wait() for each in hosts] == [0, 0, 0]
        seconds = [record.seconds for record in samebits.committed_steps(run)][3:]
        state = RunLog(open_store(run)).state
        assert state.current.fleet
        rows = [line.split() for line in costs.read_text().splitlines()]
        charged, sent = (sum(float(row[at]) for row in rows) / 3 / steps for at in range(2))
        step = statistics.mean(seconds)
        print(
            f"{budget}: {step:.3f} s a step, median {statistics.median(seconds):.3f}; charged "
            f"{charged / step:.2%}; {sent / 1e6:.2f} MB a host and step; {state.checks.passed} "
            f"pieces of {len(state.checks.turns)} kinds; cleared {state.checks.cleared} of {steps}",
            flush=True,
        )


if sys.argv[1] == "host":
    host(sys.argv[2], sys.argv[3:])
else:
    for _ in range(int(sys.argv[2])):
        for budget in 0.01, 0:
            measure(budget, int(sys.argv[1]), sys.argv[3:])
