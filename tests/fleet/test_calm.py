"""A fleet that meets no fault gets the reference's digests, for each kind of job and host."""

import pytest

pytestmark = pytest.mark.slow

JOBS = {
    "plain": (),
    "tied in int8": ("model.tied=true", "train.precision=int8"),
    "experts": (
        "model.experts.count=4",
        "model.experts.choices=2",
        "model.experts.ffn=16",
        "model.experts.bias_rate=0.01",
    ),
    "lora": ("lora.rank=2",),
    "skipped": ("train.skip=[3, 4, 7]",),
}
SHAPES = {
    "two copies": (1, {"copies": 2}),
    "one copy": (1, {"copies": 1}),
    "tp": (2, {"tp": 2, "replicas": 1}),
    "replicas on one copy": (2, {"tp": 1, "replicas": 2, "copies": 1}),
}


def train(run, until, ranks=1, hosts=2):
    for host in run.hosts(hosts, f"--min-hosts={hosts}", f"--until={until}", ranks=ranks):
        assert "Traceback" not in host.ends_with(0)
    assert run.state.saved == until
    run.check()


@pytest.mark.parametrize("job", JOBS)
def test_each_kind_of_job(run, job):
    run.overrides += JOBS[job]
    train(run, 12)
    assert run.fleets == [1]


@pytest.mark.parametrize("shape", SHAPES)
def test_each_shape_of_host(run, shape):
    ranks, fields = SHAPES[shape]
    run.shape(**fields)
    train(run, 12, ranks)
    assert run.fleets == [1]
