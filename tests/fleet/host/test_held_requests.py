from types import SimpleNamespace

import pytest

from samebits.fleet.host import held_requests
from samebits.fleet.host.held_requests import HOLD_SECONDS, TRY_SECONDS, HeldRequests
from tests.fleet.host.fakes import FakeLoop


@pytest.mark.parametrize("ready_at", [0.2, 9.0])
def test_a_crowd_that_asks_for_the_same_costs_about_one_try_each(monkeypatch, ready_at):
    def attempt(is_last):
        tries.append(is_answered := is_last or loop.now >= ready_at)
        answered_at.extend([loop.now] * is_answered)
        return is_answered

    loop, tries, answered_at = FakeLoop(), [], []
    monkeypatch.setattr(held_requests, "time", SimpleNamespace(monotonic=lambda: loop.now))
    held = HeldRequests(loop)
    for _ in range(255):
        held.serve("shard", attempt)
    loop.run(5)
    assert answered_at == [pytest.approx(min(ready_at, HOLD_SECONDS), abs=2 * TRY_SECONDS)] * 255
    assert len(tries) <= 2 * 255 + HOLD_SECONDS / TRY_SECONDS
