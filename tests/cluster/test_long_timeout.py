"""A time-out that is meant as "never" is longer than any wait that the system takes."""

import pytest

import samebits
from tests.jobs import small_job


@pytest.mark.slow
def test_a_job_with_a_huge_time_out_trains(tmp_path):
    never = {"cluster.timeout": 1e12, "cluster.watchdog": 1e300}
    assert samebits.train(small_job(), tmp_path, ranks=2, hosts=2, overrides=never).saved == 12
