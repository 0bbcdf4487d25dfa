"""A bit that flips in one host's optimizer state, on real processes."""

import pytest

from samebits.store.log.entries import Generation


@pytest.mark.slow
def test_a_flipped_moment_costs_a_generation_and_no_bit(run):
    run.join(1, "--min-hosts=2")
    bad = run.join(1, "--min-hosts=2")
    generation = run.goes_on(2).generation
    run.arm(f"flip.{bad.pid}", "flip")
    run.goes_on(after=generation)
    assert any("moments of" in entry.cause for entry in run.entries(Generation))
    run.stop()
