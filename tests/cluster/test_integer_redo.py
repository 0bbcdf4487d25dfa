"""If integer sums aren't saved, a kill has real hosts redo committed steps, to the same bits."""

import pytest

from samebits.store.log.entries import Steps
from tests.cluster.real import kill, ranks_of
from tests.cluster.test_stages import ADAMW, DELAYED


@pytest.mark.slow
@pytest.mark.parametrize(("overrides", "stages"), [(ADAMW, 1), (DELAYED, 1), (DELAYED, 2)])
def test_the_steps_since_the_last_full_checkpoint_are_redone(run, overrides, stages):
    run.overrides = overrides
    settings = {"checkpoint__sums": "false", "checkpoint__every": 10**6, "layout__stages": stages}
    run.train(2, 2, "--until=2", **settings).ends_with(0)
    launcher = run.train(2, 2, **settings)
    run.wait(lambda: run.state.step >= 6, "unsaved steps")
    before = run.state
    kill(ranks_of(launcher.pid)[0])

    def steps_since_the_kill():
        entries = (each for each in run.entries(Steps) if each.generation > before.generation)
        return [record.step for each in entries for record in each.records]

    run.wait(lambda: before.step + 1 in steps_since_the_kill(), "the redo")
    run.stop()
    assert steps_since_the_kill()[:4] == [3, 4, 5, 6]
