"""The command line on the fleet's step, on a host that errs in what a file names, while it does.

    python -m tests.fleet.checks.bad_core FILE ARGUMENTS...

In FILE.errors it writes down each step that was open when it erred. While FILE has "unchecked",
no turn of its pieces comes, as between two sweeps of a real job. With "grossly", its errors
are large enough to change a step. With "halts", it hangs before the commit of a step
in which it has erred. With "adding", backward errs only where it adds to a parcel's sum.
With "rarely", each of its host processes adds wrongly only once.
"""

import os
import sys
import threading
from functools import cache
from pathlib import Path

if __name__ == "__main__":
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that all processes are forks, with the fault

import numpy as np

from samebits.arithmetic import _native
from samebits.cli import main
from samebits.fleet.checks.givers import OwnerGiver, RankGiver
from samebits.fleet.checks.host import HostChecks
from samebits.fleet.checks.judging import Judging
from samebits.fleet.compute.stream import Stream
from samebits.fleet.host.acquire import Rebuilder
from samebits.fleet.table.leaves import Leaves
from samebits.optim import optimizer
from samebits.training.spot_checks.schedule import Schedule
from tests.fleet import switch
from tests.promises.bad import illness
from tests.training.spot_checks.bad_core import KERNELS, spoil

# "redo" is a judge's work, "rebuild" an heir's, and "decision" the leader's.
UPDATES = "adamw", "matmul"
WRONG_KERNELS = KERNELS | {"update": UPDATES, "rebuild": UPDATES, "redo": ("matmul",)}


def plant(file):
    """In the ranks for the passes, and else in the host process or the agent."""
    thread, process, has_erred = threading.local(), {"step": 0}, []

    @cache
    def illness_in(step):
        return (illness(file) or "").split()

    @cache
    def note(step):
        with Path(file).with_suffix(".errors").open("a") as errors:
            errors.write(f"{step}\n")

    def errs(phase, step):
        if wrong := phase in illness_in(step):
            note(step)
        return wrong

    def errs_here(phase):
        return getattr(thread, "phase", None) == phase and errs(phase, process["step"])

    def errs_grossly(phase):
        return errs_here(phase) and "grossly" in illness_in(process["step"])

    def before(cls, method, action):
        original = getattr(cls, method)

        def noted(self, *arguments):
            action(*arguments)
            return original(self, *arguments)

        setattr(cls, method, noted)

    def add_integers(sums, code, real=_native.add_integers):
        count = real(sums, code)
        is_rare = "rarely" in illness_in(process["step"])
        if not (is_rare and has_erred) and errs_here("reduction"):
            sums[:1] ^= 1
            has_erred.append(True)
        return count

    def decide(spec, step, *rest, real=optimizer.decide):
        decision = real(spec, step, *rest)
        if not process["step"] and errs("decision", step):
            return decision._replace(scale=float(np.nextafter(np.float32(decision.scale), 1)))
        return decision

    def go_forward(*arguments, real=Rebuilder._go_forward):
        thread.phase = "rebuild"
        try:
            return real(*arguments)
        finally:
            thread.phase = "update"

    def choose(schedule, step, real=Schedule.choose):
        return [] if "unchecked" in illness_in(step) else real(schedule, step)

    def spare_a_first_leaf(order, _):
        if "adding" in illness_in(order.step) and not order.earlier:
            thread.phase = None

    def halt_once_decided(table):
        step = table.decided.id.step if table.decided and table.commit else 0
        if step and step > table.commit.step and "halts" in illness_in(step):
            if str(step) not in Path(file).with_suffix(".errors").read_text().split():
                return
            Path(file).with_suffix(".halted").touch()
            threading.Event().wait()

    for phase in "forward", "backward", "update", "redo", "rebuild":
        spoil(WRONG_KERNELS[phase], lambda phase=phase: errs_here(phase))
        spoil(WRONG_KERNELS[phase], lambda phase=phase: errs_grossly(phase), grossly=True)
    _native.add_integers, optimizer.decide = add_integers, decide
    Rebuilder._go_forward, Schedule.choose = go_forward, choose
    before(RankGiver, "begin", lambda step, _: process.update(step=step))
    before(RankGiver, "enter", lambda phase: setattr(thread, "phase", phase))
    before(RankGiver, "end", lambda _: setattr(thread, "phase", None))
    before(Stream, "begin_leaf", spare_a_first_leaf)
    before(OwnerGiver, "enter", lambda phase: setattr(thread, "phase", phase))
    before(HostChecks, "_begin_round", lambda turn: process.update(step=turn))
    before(HostChecks, "follow", halt_once_decided)
    before(Judging, "_redo", lambda *_: setattr(thread, "phase", "redo"))


def overlook_two_results_after_an_error(folder):
    """By chance, a backup or a spare shows them before the check that a test is about.

    Until some host has erred, two results are the product's fault, and still stop the step.
    """

    def note_result(leaves, *arguments, real=Leaves._note_result):
        real(leaves, *arguments)
        if leaves.difference and any(folder.glob("*.errors")):
            leaves.difference = None

    Leaves._note_result = note_result


if __name__ == "__main__":
    switch.turn_on()
    overlook_two_results_after_an_error(Path(sys.argv[1]).parent)
    plant(sys.argv[1])
    main(sys.argv[2:])
