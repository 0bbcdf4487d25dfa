"""Runs on real hosts, of which one has a core that errs in every step from some step on.

    python -m tests.cluster.bad_cores benchmarks/small.toml --set train.batch=32

For each phase it says when the host was caught, and compares every step with the reference.
"""

import sys
import tempfile
import time
from pathlib import Path

import click

import samebits
from samebits import job as jobs
from samebits.reference.trainer import Reference
from samebits.store.log.entries import Generation
from tests.cluster.real import Run, agent_of, kill, session
from tests.processes import wait_for
from tests.training.spot_checks.bad_core import KERNELS

WITHIN = 100  # steps
PATIENCE = 3600.0


def train(run, config, sets, hosts, ranks, phase, first_step, patience=PATIENCE):
    """The fault on record, once the others have gone past it and stopped."""
    join = ["join", str(config), "--run", run.url, f"--ranks={ranks}", "--address=127.0.0.1"]
    join += [f"--min-hosts={hosts - 1}", *(f"--set={each}" for each in sets)]
    planted = ["-m", "tests.training.spot_checks.bad_core", phase, str(first_step)]
    bad = run.adopt([sys.executable, *planted, *join])
    sound = [sys.executable, "-m", "samebits", *join]
    good = [run.adopt(["env", f"NODE_NAME=sound{index}", *sound]) for index in range(hosts - 1)]

    bad_processes = set()

    def is_over():
        assert all(each.poll() is None for each in good), [each.output for each in good]
        bad_processes.update(session(bad.pid))
        time.sleep(0.1)
        state = run.state
        faults = state.checks.faults
        return state.step > (faults[-1].last if faults else first_step + 3 * WITHIN) + 2

    wait_for(lambda: Path(run.url, "log").exists(), "the run to start", patience)
    wait_for(is_over, "the hosts to go past the fault", patience)
    for each in good:
        each.terminate()
    wait_for(lambda: all(each.poll() is not None for each in good), "them to stop", patience)
    fault, *_ = run.state.checks.faults
    (named,) = fault.hosts
    assert named.confirmed
    assert agent_of(named.name) in bad_processes
    assert named.name not in [host.name for host in run.state.current.hosts]
    return fault


def digests(run):
    return [record.digest for record in samebits.committed_steps(run.url)]


@click.command(help=__doc__)
@click.argument("config", type=click.Path(exists=True, resolve_path=True))
@click.option("--hosts", default=16)
@click.option("--ranks", default=2, help="On each host.")
@click.option("--phase", "phases", multiple=True, default=list(KERNELS))
@click.option("--first-step", default=20, help="Of the fault.")
@click.option("--set", "sets", multiple=True, metavar="KEY=VALUE")
def main(config, hosts, ranks, phases, first_step, sets):
    reference, expected = Reference(jobs.load(config, sets)[0]), []
    for phase in phases:
        with tempfile.TemporaryDirectory() as folder:
            run = Run(Path(folder))
            try:
                fault = train(run, config, sets, hosts, ranks, phase, first_step)
            finally:
                kill(*(pid for each in run.launchers for pid in session(each.pid)))
            found, generation = digests(run), run.entries(Generation)[fault.generation - 1]
        expected += [reference.step().digest for _ in found[len(expected) :]]
        took, same = fault.step + 2 - first_step, found == expected[: len(found)]
        click.echo(
            f"{phase}: caught in {took} steps, on {len(generation.hosts)} hosts. {fault.text} "
            f"All {len(found)} steps {'equal' if same else 'DO NOT EQUAL'} the reference."
        )
        if not same or took > WITHIN:
            sys.exit(1)


if __name__ == "__main__":
    main()
