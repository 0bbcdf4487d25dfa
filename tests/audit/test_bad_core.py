"""An auditor's core that gives the same wrong result every time."""

import os

import pytest

import samebits
from samebits.arithmetic.tree import Span
from samebits.data.dataset import Rows, sample_order
from samebits.job import resolve
from samebits.system import machine
from tests.audit.runs import rewrite, with_step

WAYS = {
    "plain": lambda _: {"plain": True},
    "ranks": lambda _: {"ranks": 1},
    "hosts": lambda scratch: {"ranks": 1, "scratch": scratch, "address": "127.0.0.1"},
}


class Misread(Rows):
    """The run's data, but a process that may run on `cpu` gets other rows for step 10."""

    def __init__(self, config, cpu):
        self.whole, self.cpu = resolve(config, (), dict)[0].data, cpu
        super().__init__(self.whole, Span(0, len(self.whole)))
        self.spoiled = sample_order(len(self.whole), 0, Span(54, 55))[0]

    def seal(self, memo=None):
        return self.whole.seal(memo)

    def read(self, indices):
        if self.cpu in os.sched_getaffinity(0):
            indices = indices + (indices == self.spoiled)
        return self.whole.read(indices)


@pytest.fixture(params=[0, -1])
def data(request, config):
    before = os.sched_getaffinity(0)
    if not machine.halves():
        pytest.skip("It takes two cores.")
    yield Misread(config, machine.cores()[request.param])
    assert os.sched_getaffinity(0) == before


@pytest.mark.slow
@pytest.mark.parametrize("way", WAYS)
def test_it_neither_accuses_a_run_nor_passes_it(run, data, tmp_path, way):
    events, steps = [], []
    options = WAYS[way](tmp_path / "scratch")
    result = samebits.replay(
        run, 9, data=data, on_step=steps.append, on_event=events.append, **options
    )
    assert (result.result, result.undecided, result.difference) == ("undecided", (10,), None)
    assert [(span.first, span.last) for span in result.steps] == [(9, 9), (11, 12)]
    assert [record.step for record in steps] == [9, 10, 11, 12]
    assert any("Step 10 differs" in getattr(event, "text", "") for event in events)


@pytest.mark.slow
def test_it_does_not_hide_a_later_step_that_is_wrong(run, data):
    rewrite(run, with_step(11, loss=1.0))
    assert samebits.replay(run, 9, data=data, ranks=1).difference.step == 11
