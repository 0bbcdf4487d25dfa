"""No limit of a file or a message stops the largest target."""

import pytest

from benchmarks.dry_run import sizes_and_limits
from samebits.job import load
from samebits.layout.layout import Layout
from tests.jobs import ROOT


@pytest.mark.slow
def test_35_billion_parameters_on_256_hosts_leave_half_of_every_limit():
    spec = load(ROOT / "benchmarks/targets/experts.toml")[0].spec
    layout = Layout(ranks=(8,) * 256, threads=(1,) * 256, tp=8, micro_batch=1)
    shares = {name: size / limit for name, size, limit in sizes_and_limits(spec, layout)}
    assert len(shares) == 6 and max(shares.values()) < 0.5, shares
