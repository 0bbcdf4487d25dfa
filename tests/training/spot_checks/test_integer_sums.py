"""A core that errs only on the way from a replica's integer sums to the gradient."""

import sys

import pytest

from samebits.training import spawn
from samebits.training.host_memory import HostMemory
from samebits.training.spot_checks.pieces import Redo
from samebits.training.worker import Worker
from samebits.zero.integer import operations
from tests.training.harness import job_of, layout_of, llama
from tests.training.spot_checks.test_checks import ALWAYS

FIRST_WRONG = 15


def plant(name, errs):
    """Only in its own work, so that no piece of another host gives it away."""
    operation = operations.OPERATIONS[name]

    def run(out, *rest):
        wrong = errs() and not isinstance(sys._getframe(1).f_locals.get("self"), Redo)
        if wrong and name == operations.ENCODE:  # The code must still be one.
            rest = rest[0], rest[1] ^ 1
        operation.run(out, *rest)
        if wrong and name != operations.ENCODE:
            out.view("u4")[...] ^= 1

    operations.OPERATIONS[name] = operation._replace(run=run)


@pytest.mark.parametrize("name", operations.OPERATIONS)
def test_its_host_is_named_and_none_of_its_wrong_steps_is_cleared(name):
    job, layout = job_of(*llama(), gradients="integer"), layout_of([1, 1, 1], micro_batch=1)

    def work(host, rank, memory, process):
        worker, step = Worker(job, layout, memory, process, ALWAYS), 0
        if host == 1:
            plant(name, lambda: step >= FIRST_WRONG)
        worker.state.initialize()
        checked = None
        while step < 200 and not (checked and checked.difference):
            checked = worker.step(step := step + 1).spot_checks or checked
        worker.close()
        return checked

    def prepare(host):
        return HostMemory(job.spec, layout, host)

    last = spawn.run_ranks(layout.ranks, prepare, work)[0]
    assert (last.difference.kind.kernel, last.difference.wrong.host) == (name, 1)
    assert last.cleared < FIRST_WRONG
