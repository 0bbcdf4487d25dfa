"""What the caller does around an import, in its modes and its threads, changes nothing."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import samebits
from samebits.reference.imports import require_as_in_pytorch
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.test_check import F, Net, job_of, points

IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 6))


class Teacher(torch.nn.Linear):
    def train(self, mode=True):
        return super().train(False)


class Student(torch.nn.Module):
    def __init__(self, teacher):
        super().__init__()
        self.layer, self.teacher = torch.nn.Linear(6, 4, dtype=teacher.weight.dtype), teacher

    def forward(self, x):
        return F.mse_loss(self.layer(x), self.teacher(x))


@pytest.mark.parametrize(
    ("kind", "dtype"), [(Teacher, torch.float32), (torch.nn.Linear, torch.bfloat16)]
)
def test_a_frozen_teacher_may_be_made_under_inference_mode(kind, dtype):
    with torch.inference_mode():
        teacher = kind(6, 4, dtype=dtype).requires_grad_(False)
    require_as_in_pytorch(job_of(Student(teacher), points()))
    assert (teacher.weight.is_inference(), teacher.weight.dtype) == (True, dtype)


@pytest.mark.slow
def test_a_published_model_may_be_loaded_under_inference_mode(tmp_path):
    small("gpt_neox").save_pretrained(tmp_path)
    with torch.inference_mode():
        model, weights = samebits.pretrained(tmp_path, num_labels=2)
    data = {"input_ids": IDS, "labels": IDS[:, 0] % 2}
    require_as_in_pytorch(samebits.Job(model, data, samebits.Train(1, 8), weights=weights))


@pytest.mark.slow
def test_modules_may_be_imported_in_several_threads():
    def graph(module):
        job = job_of(module, {"input_ids": IDS, "labels": IDS})
        require_as_in_pytorch(job)
        return job.graph

    modules = [small("llama", num_hidden_layers=1) for _ in range(4)]
    alone = graph(modules.pop())
    with ThreadPoolExecutor(3) as pool:
        assert list(pool.map(graph, modules)) == [alone] * 3


def test_so_may_published_models_be_loaded(tmp_path):
    small("gpt_neox", tie_word_embeddings=True).save_pretrained(tmp_path)

    def loaded(_):
        model, weights = samebits.pretrained(tmp_path)
        return model.aliases, sorted(weights.arrays())

    alone = loaded(0)
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(loaded, range(16))) == [alone] * 16


def test_another_threads_model_does_not_take_itself_for_exported():
    """The package `kernels` asks, and then keeps the state of all threads in one variable."""
    seen = set()
    with ThreadPoolExecutor(1) as pool:

        def ask():
            seen.add(pool.submit(torch.compiler.is_compiling).result())

        job_of(Net(lambda _, h: ask() or h))
    assert seen == {False}


@pytest.mark.slow
def test_another_threads_pass_may_begin_before_a_capture_and_end_in_it():
    other, module = small("llama"), small("llama")
    began, capturing = threading.Event(), threading.Event()

    def states():
        return torch.stack(other(torch.tensor(IDS), output_hidden_states=True).hidden_states)

    def wait(*_):
        began.set()
        capturing.wait(600)

    def let_it_end(*_):
        capturing.set()
        found.exception()

    wanted = states()
    other.model.layers[0].self_attn.q_proj.register_forward_hook(wait)
    module.model.layers[0].self_attn.q_proj.register_forward_hook(let_it_end)
    with ThreadPoolExecutor(1) as pool:
        found = pool.submit(states)
        began.wait(600)
        job_of(module, {"input_ids": IDS, "labels": IDS})
    assert torch.equal(found.result(), wanted)
