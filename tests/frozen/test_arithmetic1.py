"""Arithmetic version 1 never changes. If a test here fails, fix the code, not the stored files.

arithmetic1/NAME.json is a job's spec, and NAME.txt has a line for each of its steps. NAME.scalars
has the other numbers in its log. run1/ is a whole stored run of store format 1, with a resize and a
rewind, that stopped halfway.
"""

import shutil
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

import samebits
from samebits.arithmetic import kernels
from samebits.compat.old_graphs import by_the_first_rules
from samebits.graph.ops import OPS
from samebits.job import Job
from samebits.reference.trainer import Reference
from samebits.spec import Spec, differences
from tests.arithmetic.machine import INSTRUCTION_SETS
from tests.frozen.jobs import JOBS, STEPS

HERE = Path(__file__).parent
MEASURED = {"eval.every": 10, "eval.norms_every": 15, "eval.batches": 3}
# These have had other nodes since release 0.2.0, with equal bits. It gave their specs these hashes.
RETRACED = {"everything-fp32": "0cdb93d702af77d4", "everything-bf16": "8b8fd74a86a6835e"}
# These came after arithmetic1/ was stored, so their digests belong in folders of their own.
LATER_OPERATIONS = {"causal_conv", "delta_rule", "expert_linear", "count", "add_gradient"}


def stored_spec(name):
    return Spec.decode((HERE / "arithmetic1" / f"{name}.json").read_bytes())


def stored_lines(name):
    return (HERE / "arithmetic1" / f"{name}.txt").read_text().splitlines()


def with_fixed_offsets(job):
    """With the integer sums of release 0.5.0, which a new run doesn't get."""
    return job.with_spec(replace(job.spec, unbiased_sums=False, uncapped_sums=False))


def line(record):
    return f"{record.step} {record.loss} {record.grad_norm} {record.tokens} {record.digest[:32]}"


def scalars(record):
    """All that is logged beside a step's line, but for its times."""
    found = {"eval/loss": record.eval_loss, "lr": record.lr, "seen": record.tokens_seen}
    return " ".join(f"{name}={value}" for name, value in sorted((found | record.metrics).items()))


@pytest.fixture(params=INSTRUCTION_SETS)
def each_instruction_set(request):
    kernels.configure(request.param)
    yield
    kernels.configure()


@pytest.mark.slow
@pytest.mark.parametrize("name", JOBS)
def test_a_stored_spec_gives_its_stored_steps(name, each_instruction_set):
    reference = Reference(Job.stored(stored_spec(name), JOBS[name]().data))
    assert [line(reference.step()) for _ in range(STEPS)] == stored_lines(name)


@pytest.mark.slow
@pytest.mark.parametrize("name", JOBS)
def test_the_same_code_still_traces_to_the_stored_spec_and_trains_equally(name, tmp_path):
    job, stored = by_the_first_rules(JOBS[name]()), stored_spec(name)
    if name in RETRACED:
        assert job.spec.hash[:16] == RETRACED[name]
    else:
        assert differences(stored, job.spec) == []
    tp = job.graph.degrees[2]
    samebits.train(job, tmp_path, ranks=2 * tp, tp=tp, hosts=2)
    assert list(map(line, samebits.committed_steps(tmp_path))) == stored_lines(name)


@pytest.mark.parametrize(
    "train",
    [samebits.train_reference, partial(samebits.train, ranks=4, tp=2, hosts=2)],
    ids=["reference", "ranks"],
)
def test_a_stored_spec_gives_its_stored_metrics(train, tmp_path):
    train(JOBS["metrics-fp32"](), tmp_path, until=60, overrides=MEASURED)
    stored = (HERE / "arithmetic1" / "metrics-fp32.scalars").read_text().splitlines()
    assert list(map(scalars, samebits.committed_steps(tmp_path))) == stored


def test_the_stored_specs_cover_every_operation_and_rule():
    specs = [stored_spec(name) for name in JOBS]
    nodes = [node for spec in specs for node in spec.graph.nodes]
    assert {node.op for node in nodes} >= set(OPS) - LATER_OPERATIONS
    named = {node.name for node in nodes if node.op in ("activation", "function")}
    assert named == {
        "relu",
        "silu",
        "gelu",
        "gelu_tanh",
        "sigmoid",
        "tanh",
        "exp",
        "sqrt",
        "log",
        "log1p",
        "sin",
        "cos",
    }
    assert {spec.optimizer.kind for spec in specs} == {"adamw", "sgd", "muon"}
    assert {spec.schedule.kind for spec in specs} == {
        "constant",
        "linear",
        "cosine",
        "wsd",
        "piecewise",
    }


@pytest.mark.slow
def test_the_stored_run_opens_replays_and_resumes(tmp_path):
    run = shutil.copytree(HERE / "run1", tmp_path / "run")
    job = JOBS["llama-bf16"]()
    assert samebits.verify(run).ok
    replayed = samebits.replay(run, data=job.data, ranks=2)
    assert (replayed.ok, replayed.equal) == (True, 150)
    samebits.train(job, run, ranks=3)
    assert list(map(line, samebits.committed_steps(run))) == stored_lines("llama-bf16")
