"""Muon: its arithmetic, its distance from PyTorch's, and its bits in every layout."""

from unittest.mock import patch

import numpy as np
import pytest

import samebits
from samebits.arithmetic import kernels
from samebits.arithmetic.precision import Format
from samebits.config import Optimizer, Schedule, Train
from samebits.errors import Diverged, Refused
from samebits.job import Job
from samebits.optim import muon, newton_schulz, optimizer
from samebits.reference.trainer import Reference
from samebits.zero import whole_matrices
from tests import needs
from tests.jobs import small_job
from tests.training.harness import job_of, layout_of, llama, reference, sharded

MUON = Optimizer("muon", lr=3e-3, clip=0.01)
FORMATS = pytest.mark.parametrize("operands", [Format.BF16, Format.INT8])


def random_matrix(shape, size=1.0):
    return kernels.to_bf16(np.random.default_rng(0).normal(0, size, shape).astype(np.float32))


def orthogonalized(matrix, operands):
    muon.orthogonalize(matrix := matrix.copy(), operands)
    return matrix


@pytest.mark.parametrize("shape", [(70, 131), (131, 70), (97, 97), (1, 40), (40, 1), (32, 33)])
@pytest.mark.parametrize("height", [32, 64, 640])
@FORMATS
def test_tiles_of_any_size_in_any_order_equal_the_definition_in_numpy(shape, height, operands):
    matrix = random_matrix(shape)
    try:
        kernels.configure("numpy")
        expected = orthogonalized(matrix, operands)
    finally:
        kernels.configure()
    scratch = np.full(newton_schulz.scratch_elements(shape), 0xFFFF, np.uint16)
    for phase in newton_schulz.phases(matrix, scratch, height, operands):
        for tile in reversed(phase.tiles):
            phase.compute(*tile)
    assert matrix.tobytes() == expected.tobytes()


@pytest.mark.parametrize("size", [1e-8, 1, 1e15])
@FORMATS
def test_singular_values_end_near_one_at_any_scale(size, operands):
    result = orthogonalized(random_matrix((48, 160), size), operands)
    values = np.linalg.svd(kernels.widened(result) * 3.4445**5, compute_uv=False)
    assert 0.6 < values.min() < values.max() < 1.25


@FORMATS
def test_a_gradient_of_zeros_moves_nothing(operands):
    assert not orthogonalized(np.zeros((80, 50), np.uint16), operands).any()


@pytest.mark.parametrize("shape", [(70, 131), (131, 70)])
def test_in_int8_a_row_or_column_with_no_gradient_stays_zero(shape):
    matrix = random_matrix(shape)
    matrix[3] = matrix[:, 5] = 0
    result = orthogonalized(matrix, Format.INT8)
    assert np.array_equal(result == 0, matrix == 0)


@pytest.mark.parametrize("tied", [False, True])
def test_embeddings_the_output_layer_and_vectors_keep_adamw(tied):
    spec = job_of(*llama(tied=tied), MUON).spec
    slots = {info.name: optimizer.slots(spec, info) for info in spec.graph.parameters}
    hidden = {name.split(".")[-2] for name, count in slots.items() if count == 2}
    assert hidden == {"query", "key", "value", "out", "gate", "up", "down"}
    assert sorted(slots.values()) == [2] * 7 + [3] * (5 - tied)


def in_float64(x):
    x = x / np.linalg.norm(x)
    for _ in range(5):
        gram = x @ x.T
        x = 3.4445 * x + (-4.7750 * gram + 2.0315 * gram @ gram) @ x
    return x


def test_steps_are_as_close_to_float64_as_pytorchs_on_the_same_gradients():
    """Newton-Schulz magnifies bfloat16's roundings in the directions that a gradient lacks. So two
    implementations differ by several percent, and only a third can say that neither is worse."""
    torch = needs.module("torch")
    settings = Optimizer("muon", lr=0.01, clip=0)
    job = Job(*llama(seq=32, dim=40, vocab=64), Train(6, 4), settings, Schedule("constant"))
    ours = Reference(job)
    start = {name: ours.arrays[name][0].copy() for name in sorted(job.graph.hidden_matrices)}
    exact = {name: value.astype(np.float64) for name, value in start.items()}
    theirs = {name: torch.nn.Parameter(torch.tensor(value)) for name, value in start.items()}
    peer = torch.optim.Muon(theirs.values(), lr=0.01, adjust_lr_fn="match_rms_adamw")
    for step in range(1, 7):
        _, count, gradients = ours.gradients(step)
        for name, parameter in theirs.items():
            parameter.grad = torch.tensor(gradients[name] / count)
        peer.step()
        ours.step()
        for name, parameter in theirs.items():
            momentum = peer.state[parameter]["momentum_buffer"]
            np.testing.assert_allclose(ours.arrays[name][1], momentum, atol=1e-7)
            update = in_float64(parameter.grad.lerp(momentum, 0.95).double().numpy())
            exact[name] = exact[name] * 0.999 - 0.002 * max(update.shape) ** 0.5 * update
    distances = [
        [np.linalg.norm(x - exact[name]) for x in (ours.arrays[name][0], peer_weights, start[name])]
        for name, peer_weights in ((name, each.detach().numpy()) for name, each in theirs.items())
    ]
    assert all(ours < 1.25 * theirs for ours, theirs, _ in distances)  # a sum would hide one
    our_error, their_error, moved = np.sum(distances, axis=0)
    assert our_error < 1.25 * their_error < 0.1 * moved


@pytest.mark.parametrize(
    ("ranks", "tp", "threads", "precision"),
    [
        ([1], 1, 2, "fp32"),
        ([4], 2, 1, "bf16"),
        ([3, 0, 1, 2], 2, 1, "fp32"),
        ([2, 1], 1, 1, "bf16"),
        ([1] * 9, 3, 1, "bf16"),  # more hosts than matrices
    ],
)
def test_every_layout_equals_the_reference(ranks, tp, threads, precision):
    job = job_of(*llama(dim=72), MUON, precision=precision, skip=(2,))
    with patch.object(whole_matrices, "TILE_HEIGHT", 32):
        found = sharded(job, layout_of(ranks, tp, threads=threads), range(1, 6))
    assert found == reference(job, 5)


@pytest.mark.slow
def test_a_run_resumes_at_another_size_and_replays_and_forks_only_to_muon(tmp_path):
    job, run = small_job(optimizer__kind="muon"), tmp_path / "run"
    samebits.train(job, run, ranks=4, tp=2, hosts=2, until=5)
    samebits.train(job, run, ranks=3)
    steps = samebits.committed_steps(run)
    assert [step.digest for step in steps] == [step[-1] for step in reference(job, 12).steps]
    assert samebits.replay(run, data=job.data, ranks=2).ok
    other = small_job(optimizer__kind="muon", optimizer__momentum=0.8, train__steps=13)
    samebits.fork(run, other, tmp_path / "fork")
    samebits.train(other, tmp_path / "fork", ranks=2)
    assert samebits.committed_steps(tmp_path / "fork")[-1].step == 13
    with pytest.raises(Refused, match="moments of muon"):
        samebits.fork(run, small_job(), tmp_path / "adamw")


def test_momentum_that_changed_in_memory_is_found_before_it_is_used():
    def flip(worker, step):
        for block, arrays in worker.optimizer.blocks():
            if step == 2 and block.parameter.endswith("up.weight"):
                arrays[1].view(np.uint32)[0, 0] ^= 1

    with pytest.raises(Diverged, match=r"moments of blocks\.0\.mlp\.up\.weight changed"):
        sharded(job_of(*llama(), MUON), layout_of([1]), range(1, 3), flip)


def test_a_model_that_trains_no_hidden_matrix_is_refused():
    model, data = llama(tied=False)
    for name, parameter in model.named_parameters():
        parameter.requires_grad = name == "head.weight"
    with pytest.raises(Refused, match="this model trains none"):
        job_of(model, data, MUON)
