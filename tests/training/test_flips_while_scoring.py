"""A weight that changes in memory during a held-out pass gives no held-out loss."""

import pytest

from samebits.data import as_dataset
from samebits.errors import Diverged
from samebits.reference.trainer import Reference
from tests.training.harness import job_of, layout_of, llama, on_workers, tokens
from tests.training.spot_checks.test_checks import LATE

HELD_OUT = as_dataset(tokens(17, 4, 257, seed=1))


@pytest.mark.parametrize("changes", [{}, LATE], ids=["plain", "late"])
@pytest.mark.parametrize("host", [0, 1], ids=["its own row", "a received row"])
def test_ranks_check_the_copy_that_they_scored(host, changes):
    def work(worker):
        score = worker._replica.score

        def score_and_flip(*arguments):
            totals = score(*arguments)
            if worker.rank == host:
                memory = worker._memory
                memory.copies[memory.turn_of(1)].weights["embed.weight"][0, 0] += 1
            return totals

        worker._replica.score = score_and_flip
        worker.step(1, scored=True)
        worker.evaluate(HELD_OUT, 8)

    with pytest.raises(Diverged, match=f"Host {host}'s copy of embed.weight changed"):
        on_workers(job_of(*llama(), **changes), layout_of([1, 1]), work)


def test_so_does_the_reference():
    reference = Reference(job_of(*llama()))
    reference.step()
    _, arrays = reference.state()[0]
    arrays[0][0, 0] += 1
    with pytest.raises(Diverged, match="changed in memory"):
        reference.evaluate(HELD_OUT, 8)
