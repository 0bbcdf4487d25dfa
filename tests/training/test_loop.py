from samebits.config import Evaluation
from samebits.results.record import StepRecord
from samebits.training.loop import StepPart, take_steps
from tests.training.harness import job_of, llama

JOB = job_of(*llama(), steps=5)
JOB.held_out = JOB.data


def step(number):
    return StepPart(StepRecord(number, 1.0, 1.0, 8, 0.0, ""))


def test_the_held_out_loss_is_taken_when_due_and_at_the_end_and_logged_only_if_finite():
    losses = iter({"loss": loss} for loss in (2.0, None, 3.0))
    parts = take_steps(JOB, range(1, 6), step, lambda *_: next(losses), Evaluation(every=2))
    assert [part.record.eval_loss for part in parts] == [None, 2.0, None, None, 3.0]


def test_no_step_is_taken_until_the_caller_has_dealt_with_the_one_before():
    taken = []
    for part in take_steps(JOB, range(3, 6), lambda n: taken.append(n) or step(n), None):
        assert taken[-1] == part.record.step
    assert taken == [3, 4, 5]
