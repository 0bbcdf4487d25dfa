"""The benchmarks of experts and of the hybrid give both sides the same model, and take turns."""

import math

import pytest
from click.testing import CliRunner

import samebits
from benchmarks import experts, hybrid, step_times
from benchmarks.step_times import StepTime
from samebits.models.llama import Llama
from tests import needs


def size_here(model):
    rows = {"inputs": [[0, 1]], "targets": [[1, 2]]}
    job = samebits.Job(model, rows, samebits.Train(1, 1, max_tp=1))
    return sum(math.prod(each.shape) for each in job.graph.parameters)


def size_in_transformers(config):
    torch, transformers = needs.module("torch"), needs.module("transformers")
    with torch.device("meta"):
        config = transformers.AutoConfig.for_model(**config)
        return transformers.AutoModelForCausalLM.from_config(config).num_parameters()


def test_the_hybrid_has_as_many_parameters_on_both_sides():
    shape = hybrid.Shape(4, 2048).part(4)
    theirs = size_in_transformers(hybrid.transformers_config(shape))
    assert theirs == size_here(hybrid.Hybrid(shape))


def test_the_sides_of_the_experts_differ_only_by_the_shared_experts_gate():
    config = experts.config_for("experts", {"bare": False, "count": 16, "dim": 64})
    theirs = size_in_transformers(experts.transformers_config(config))
    assert theirs == size_here(Llama(config)) + config.dim


def test_sides_alternate_and_the_warm_up_is_not_counted(capsys):
    order = []

    def run(name, seconds):
        order.append(name)
        return [StepTime(99, 99), StepTime(99, 99), StepTime(seconds, seconds + 1)]

    step_times.alternate({"slow": lambda: run("slow", 4), "fast": lambda: run("fast", 1)}, 2, 100)
    assert order == ["slow", "fast", "slow", "fast"]
    lines = [line.split() for line in capsys.readouterr().out.splitlines() if "fast" in line]
    assert lines == [["fast", "100", "4.00", "100,", "100"], ["fast", "50", "2.50", "50,", "50"]]


@pytest.mark.slow
def test_both_sides_of_the_experts_run():
    needs.module("torch")
    needs.module("transformers")
    sizes = "--ranks 1 --count 8 --dim 32 --seq 16 --rows 1 --steps 3 --repeats 1"
    words = ["pytorch", "experts", *sizes.split(), "--setup", "compile=none blas=stock"]
    result = CliRunner().invoke(experts.main, words, catch_exceptions=False)
    *_, theirs, ours = result.stdout.splitlines()
    assert theirs.split()[0] == "pytorch"
    assert ours.split()[:2] == ["experts", "fp32"]
