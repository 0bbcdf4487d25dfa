"""The line that training shows for a step."""

import re

import pytest

from samebits.cli.display import show
from samebits.cluster.events import Started
from samebits.cluster.host.launch import Outcome
from samebits.results.record import StepRecord


@pytest.mark.parametrize(
    ("loss", "norm", "tokens", "skipped", "said"),
    [
        (2.5, 1.0, 8, False, "loss 2.5000"),
        (None, 0.0, 0, False, "no targets"),
        (2.5, 1.0, 8, True, "skipped by train.skip, at loss 2.5000"),
        (None, 0.0, 0, True, "skipped by train.skip, with no targets"),
        (None, 1.0, 8, True, "skipped: not finite"),
        (2.5, None, 8, True, "skipped: not finite"),
        (None, None, 0, True, "skipped: not finite"),
    ],
)
def test_a_step_says_why_it_has_no_loss_or_was_skipped(capfd, loss, norm, tokens, skipped, said):
    def start(on_event, on_step):
        on_event(StepRecord(1, loss, norm, tokens, 1.0, "0" * 64, skipped))
        return Outcome(1, 1, "finished")

    show(start)
    assert f"  {said}  " in capfd.readouterr().out


def test_each_reason_for_no_fleets_step_is_given_once_and_a_step_has_its_time(capfd):
    def start(on_event, on_step):
        for number, why in enumerate(["", "it has a feed", "it has a feed"]):
            on_event(Started(number, 0, 9, "", "", why_no_fleet=why))
        on_event(StepRecord(1, 2.5, 1.0, 8, 1.0, "0" * 64))
        return Outcome(1, 1, "finished")

    show(start)
    shown = capfd.readouterr().out
    assert shown.count("fleet's step") == shown.count("because it has a feed") == 1
    assert re.search(r"saved 0  \d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC\n", shown)
