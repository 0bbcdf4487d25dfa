"""A load rounds the working copy outside of any step, where no spot check looks."""

from unittest.mock import patch

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.errors import Diverged
from tests.training.harness import job_of, layout_of, llama, on_workers


def test_a_core_that_rounds_the_weights_wrongly_is_stopped():
    def load_again_with_a_bad_lane(worker):
        sound = kernels.convert

        def convert(out, x):
            sound(out, x)
            out.flat[5::16] ^= 1

        with patch.object(kernels, "convert", convert):
            worker.state.initialize()

    job = job_of(*llama(), precision="bf16")
    with pytest.raises(Diverged, match="rounded"):
        on_workers(job, layout_of([1]), load_again_with_a_bad_lane)


def test_no_value_makes_a_sound_core_look_wrong():
    """The kernel keeps a NaN's sign and payload, and NumPy's rounding doesn't."""

    def round_any_bits(worker):
        random, optimizer = np.random.default_rng(0), worker.optimizer
        for _, (weights, *_) in optimizer.blocks():
            weights.view(np.uint32)[:] = random.integers(0, 2**32, weights.shape, np.uint32)
        optimizer.finish_loading()
        optimizer.write_copy(0, 0, later=0)

    job = job_of(*llama(), precision="bf16")
    on_workers(job, layout_of([1]), round_any_bits, small_buckets=False)
