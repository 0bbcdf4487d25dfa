"""A few seeds of the sweep and of the histories. Each is a program, whose ranks inherit a patch."""

import subprocess
import sys

import pytest

SEEDS = ["2100", "2200", "2300", "6101", "6200", "6201"]
INTEGER = ["2 --integer", "5 --integer", "11 --delay --crash", "7 --delay --stages --crash"]


def require_passes(program, tmp_path, words):
    seed, *options = words.split()
    command = [sys.executable, "-m", f"tests.combinations.{program}", str(tmp_path), seed, *options]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0 and f"Seed {seed} passed." in done.stderr, done.stdout + done.stderr


@pytest.mark.slow
@pytest.mark.parametrize("words", [*SEEDS, *INTEGER])
def test_combined_features_keep_their_bits_through_a_runs_life(tmp_path, words):
    require_passes("sweep", tmp_path, words)


@pytest.mark.slow
@pytest.mark.parametrize("seed", ["34", "83"], ids=["in stages", "fed"])
def test_a_hybrid_with_experts_and_increments_keeps_its_bits_through_a_history(tmp_path, seed):
    require_passes("histories", tmp_path, seed)
