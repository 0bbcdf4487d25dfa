"""Work in a user's process keeps its instruction set, whichever other work there uses."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

import samebits
from samebits.arithmetic import machine
from samebits.models.llama import Llama, LlamaConfig
from samebits.runtime.program import activation_bytes
from tests.nn.harness import token_batch

ROWS = token_batch(4, 64, 48)
SETS = machine.instruction_sets()
# It packs int8 in another way than the best set does, if this processor has such a one.
OTHER = "avx2" if "avx2" in SETS and SETS[0] not in ("avx2", "avx512") else "plain"


def job(precision="int8", rows=ROWS):
    model = Llama(LlamaConfig(256, 1, 2, 256, 48))
    return samebits.Job(model, rows, samebits.Train(2, 2, precision=precision, max_tp=1))


def test_another_threads_choice_does_not_reach_the_reference(tmp_path):
    chosen, done, seen = threading.Event(), threading.Event(), []

    def audit():
        with machine.using_threads(1, OTHER):
            chosen.set()
            done.wait()

    def on_step(record):
        if record.step == 1:
            pool.submit(audit)
            chosen.wait()
        seen.append(machine.instruction_set())

    long_rows = token_batch(4, 256, 48)
    samebits.train_reference(job(rows=long_rows), tmp_path / "alone")
    with ThreadPoolExecutor(1) as pool:
        try:
            samebits.train_reference(job(rows=long_rows), tmp_path / "beside", on_step=on_step)
        finally:
            done.set()
    alone, beside = (samebits.committed_steps(tmp_path / name) for name in ("alone", "beside"))
    assert [x.digest for x in beside] == [x.digest for x in alone]
    assert seen == [SETS[0]] * 2


def test_a_loaded_model_scores_the_same_in_and_after_a_run_with_another_set(tmp_path):
    samebits.train_reference(job(), tmp_path / "a")
    with samebits.load(tmp_path / "a", threads=1) as model:
        scores = []

        def score(_=None):
            scores.append(model.score([ROWS["inputs"][0].tolist()])[0].log_likelihood)

        score()
        overrides = {"layout.isa": OTHER}
        samebits.train_reference(job(), tmp_path / "b", overrides=overrides, on_step=score)
        score()
    assert scores == scores[:1] * 4
    assert machine.instruction_set() == SETS[0]


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_activations_take_the_same_memory_on_every_set(precision):
    model = Llama(LlamaConfig(1024, 1, 8, 4096, 48))
    train = samebits.Train(2, 2, precision=precision)
    graph, sizes = samebits.Job(model, token_batch(2, 2048, 48), train).graph, set()
    for isa in (*SETS, machine.ORACLE):
        with machine.using_threads(1, isa):
            sizes.add(activation_bytes(replace(graph), 1, 1))
    assert len(sizes) == 1
