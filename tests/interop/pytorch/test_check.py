"""An import gives PyTorch's loss, gradients and outputs, or is refused before the first step."""

import pickle
import random
import time
from contextlib import nullcontext

import numpy as np
import pytest

import samebits
from samebits.api.training import job_for
from samebits.config import Settings
from samebits.errors import Refused
from samebits.reference.imports import require_as_in_pytorch
from samebits.store import open_store
from samebits.system import machine
from tests import needs
from tests.interop.pytorch import modules
from tests.interop.pytorch.modules import VOCAB, torch

capture = needs.module("samebits.interop.pytorch.capture")
F = torch.nn.functional


def points(x=(6,), y=(4,)):
    draw = np.random.default_rng(0).normal
    return {"x": draw(size=(8, *x)).astype("f4"), "y": draw(size=(8, *y)).astype("f4")}


class Net(torch.nn.Module):
    def __init__(self, between=lambda self, h: h, loss=F.mse_loss, setup=lambda self: None):
        super().__init__()
        torch.manual_seed(0)
        self.up, self.down = torch.nn.Linear(6, 8), torch.nn.Linear(8, 4)
        self.between, self.loss, self.calls, self.notes = between, loss, 0, {"calls": 0}
        self.register_buffer("centre", torch.zeros(8))
        setup(self)

    def output(self, x):
        return self.down(self.between(self, self.up(x).tanh()))

    def forward(self, x, y):
        return self.loss(self.output(x), y)


def job_of(module, data=None, batch=8, steps=1, **train):
    model, weights = samebits.from_torch(module)
    train = samebits.Train(steps, batch, **train)
    optimizer = samebits.Optimizer(lr=0.01)
    return samebits.Job(model, data or points(), train, optimizer, weights=weights)


def trained(module, data, run):
    samebits.train_reference(job_of(module, data), run)
    module.load_state_dict({k: torch.from_numpy(v) for k, v in samebits.state_dict(run).items()})
    return module.eval()


def hooks_a_tensor(self, h):
    h.register_hook(lambda gradient: gradient.clamp(-100, 100))
    return h


def hooks_a_node(self, h):
    if h.grad_fn is not None:
        h.grad_fn.register_prehook(lambda gradients: (gradients[0] * 1.02,))
    return h


def counts(self, h):
    self.calls += 1
    return h if self.calls > 100 else h.detach()


def counts_in_a_dict(self, h):
    self.notes["calls"] += 1
    return h if self.notes["calls"] > 100 else h.detach()


def averages(self, h):
    self.centre = 0.999 * self.centre + 0.001 * h.detach().mean(0)
    return h


def caches(self, h):
    if not hasattr(self, "scale"):
        self.scale = 2.0
    self.last = h.detach()
    return h * self.scale


def checkpoints(self, h):
    if not self.training:
        return h.sin().cos()
    self.spread = h.detach().std(-1)
    h = torch.utils.checkpoint.checkpoint(torch.sin, h, use_reentrant=False)
    return torch.utils.checkpoint.checkpoint(torch.cos, h, use_reentrant=True)


def shares(self):
    self.twin = torch.nn.Parameter(self.up.weight.t())


def zero_head(self):
    torch.nn.init.zeros_(self.down.weight)


def summed(out, y):
    return F.mse_loss(out, y, reduction="sum")


REFUSED = {
    "backward hook at": {"between": hooks_a_tensor},
    r"gradient of up.* is off by 2.0%": {"between": hooks_a_node, "setup": zero_head},
    "down has a backward": {"setup": lambda m: m.down.register_full_backward_pre_hook(print)},
    "up.bias has a backward": {"setup": lambda m: m.up.bias.register_post_accumulate_grad_hook(id)},
    "share memory": {"setup": shares},
    "Net.calls changes": {"between": counts},
    "Net.notes changes": {"between": counts_in_a_dict},
    "Net.centre changes": {"between": averages},
    "Python's random": {"between": lambda m, h: h * (2 if random.random() < 1e-9 else 1)},
    "asks is_compiling": {"between": lambda m, h: h * (1 if torch.compiler.is_compiling() else 2)},
    "stays on after eval": {"between": lambda m, h: F.dropout(h, 1e-4)},
    "rounds to torch.float8": {"between": lambda m, h: h.to(torch.float8_e5m2).float()},
    "change of `.data`": {"between": lambda m, h: setattr(h, "data", h.data.sign()) or h},
    "import vmap": {"between": lambda m, h: torch.vmap(torch.sin)(h)},
    "lazy layers": {"setup": lambda m: setattr(m, "down", torch.nn.LazyLinear(4))},
    "axis 1 the channels": {"between": lambda m, h: F.avg_pool1d(h, 1)},
    "otherwise after eval.*clamp": {"between": lambda m, h: h if m.training else h.clamp(-9, 9)},
    "the loss after eval": {"between": lambda m, h: h * 2 if m.training else h},
    "depends on the size of the batch": {"loss": lambda x, y: summed(x, y) / max(len(x), 32)},
    r"size of the batch, at .*:32": {"loss": lambda x, y: F.mse_loss(x[:32], y[:32])},
    "a tensor from the size": {"loss": lambda x, y: summed(x, y) / torch.tensor(len(x))},
}
ACCEPTED = {
    "dropout": {"between": lambda m, h: F.dropout(h, 0.5, m.training)},
    "a tensor's data": {"between": lambda m, h: h * m.up.bias.data},
    "relu6 at its bound": {"between": lambda m, h: F.relu6(h - h.detach() + 6) + h},
    "a negative divisor": {"loss": lambda x, y: (x * (y - 2)).sum() / ((y - 2).sum() + 1e-8)},
    "a small divisor": {"loss": lambda x, y: (x * y).sum() / ((y.abs() / 1e9).sum() + 1e-7)},
    "dropout in a branch": {"between": lambda m, h: F.dropout(h) if m.training else h},
    "checkpoints in training": {"between": checkpoints},
    "a cache": {"between": caches},
    "a sum": {"loss": summed},
    "a sum over the rows' count": {"loss": lambda x, y: summed(x, y) / len(x)},
    "a sum and a mean": {"loss": lambda x, y: summed(x, y) + F.l1_loss(x, y)},
    "nothing but rounding": {"loss": lambda x, y: F.mse_loss(1e3 * x, (x / 1e-3).detach())},
    "an unused loss": {"loss": lambda x, y: (F.mse_loss(x[:, 0], y[:, 0]), F.mse_loss(x, y))[1]},
    "bfloat16": {"setup": lambda m: m.bfloat16()},
    "float64": {"setup": lambda m: m.double()},
}


@pytest.mark.parametrize("message", REFUSED)
def test_what_would_train_otherwise_is_refused_before_a_step(tmp_path, message):
    with pytest.raises(Refused, match=message):
        samebits.train_reference(job_of(Net(**REFUSED[message]), batch=64), tmp_path)
    assert not list(tmp_path.glob("log/*"))


@pytest.mark.parametrize(("limit", "batches"), [(32, None), (99, (64, 64)), (9999, (1, 1281))])
@pytest.mark.skipif(machine.core_count() == 1, reason="On one core, no other process is started.")
def test_other_processes_make_the_checks_exports(tmp_path, monkeypatch, limit, batches):
    monkeypatch.setattr(capture, "_WORTH_A_PROCESS", 0)
    job = job_of(Net(lambda m, h: h if len(h) < limit else 2 * h), batch=64, leaf_rows=1)
    job.unchecked.model.capture._seconds = 60
    exported, plain = [], capture.export
    monkeypatch.setattr(capture, "export", lambda *x: exported.append(x[-1]) or plain(*x))
    with nullcontext() if batches else pytest.raises(Refused, match="size of the batch"):
        assert job_for(open_store(tmp_path), job, Settings(), None).sources.batches == batches
    failed = [rows for rows in (64, 1281) if rows > limit]
    assert [rows for rows in exported if rows >= 64] == failed[:1]


@pytest.mark.parametrize("name", ACCEPTED)
def test_ordinary_code_passes_and_the_module_is_left_alone(name):
    module = Net(**ACCEPTED[name])
    job = job_of(module, batch=64, precision="bf16")
    before = {k: (p.data_ptr(), p.dtype, p.grad) for k, p in module.named_parameters()}
    require_as_in_pytorch(job)
    assert job.unchecked.model is None and module.training
    assert before == {k: (p.data_ptr(), p.dtype, p.grad) for k, p in module.named_parameters()}


def test_only_a_run_in_16_bits_takes_a_cast_to_them():
    module = Net(lambda m, h: h.bfloat16().float())
    require_as_in_pytorch(job_of(module, precision="bf16"))
    with pytest.raises(Refused, match=r"rounds to torch\.bfloat16 at .*test_check"):
        require_as_in_pytorch(job_of(module))
    require_as_in_pytorch(job_of(Net(lambda m, h: h.float().bfloat16()).bfloat16()))


def test_a_metric_is_compared_too():
    def loss(x, y):
        doubled = 2 if torch.is_grad_enabled() else 1
        return {"loss": F.mse_loss(x, y), "metrics": {"error": F.l1_loss(x, y) * doubled}}

    with pytest.raises(Refused, match="the metric error after eval"):
        require_as_in_pytorch(job_of(Net(loss=loss)))


def test_a_fork_is_checked(tmp_path):
    samebits.train_reference(job_of(Net()), tmp_path / "parent")
    with pytest.raises(Refused, match="gradient of up"):
        samebits.fork(tmp_path / "parent", job_of(Net(hooks_a_node), steps=2), tmp_path / "child")
    assert not list(tmp_path.glob("child/log/*"))
    samebits.fork(tmp_path / "parent", job_of(Net(), steps=2), tmp_path / "child")


def test_a_sum_over_no_weight_is_not_finite(tmp_path):
    job = job_of(Net(loss=lambda x, y: x.square().sum() / (y > 100).float().sum()))
    with pytest.raises(samebits.NonFinite):
        samebits.train_reference(job, tmp_path)


def test_a_global_hook_is_refused():
    hook = torch.nn.modules.module.register_module_full_backward_pre_hook(print)
    with hook, pytest.raises(Refused, match="for all modules"):
        job_of(Net())


def test_a_ramp_takes_a_mean_and_no_sum():
    require_as_in_pytorch(job_of(Net(), ramp=((1, 2),)))
    with pytest.raises(Refused, match=r"train\.ramp"):
        require_as_in_pytorch(job_of(Net(loss=summed), ramp=((1, 2),)))


def test_a_module_is_checked_as_it_was_when_its_job_was_made():
    module = Net(lambda m, h: h * m.calls, setup=lambda m: setattr(m, "calls", 2))
    job = job_of(module)
    module.requires_grad_(False).calls = 3
    assert pickle.loads(pickle.dumps(job)).unchecked.model is None
    require_as_in_pytorch(job)
    assert module.calls == 3 and not module.up.weight.requires_grad


def test_a_host_takes_the_check_that_another_has_passed(tmp_path):
    first, second = job_of(Net()), job_of(Net())
    for job in (first, second):
        job_for(open_store(tmp_path), job, Settings(), None)
    assert first.unchecked.model is None and second.unchecked.model is not None


def test_a_resume_does_not_check_again(tmp_path):
    samebits.train_reference(job_of(Net()), tmp_path)
    samebits.train_reference(again := job_of(Net()), tmp_path)
    assert again.unchecked.model is not None


def test_activations_that_wait_in_files_give_the_same_gradients(monkeypatch):
    monkeypatch.setattr("samebits.system.machine.available_memory", lambda: 0)
    data = points(x=(20_000, 6), y=(20_000, 4))
    require_as_in_pytorch(job_of(Net(lambda m, h: h.mT.sin().mT), data, batch=2))
    with pytest.raises(Refused, match="gradient of up"):
        require_as_in_pytorch(job_of(Net(hooks_a_node), data, batch=2))


def test_a_mask_of_tokens_must_be_read(tmp_path):
    np.save(tmp_path / "ids.npy", np.arange(200) % VOCAB)
    np.save(tmp_path / "answers.npy", (np.arange(200) % 2).astype(np.uint8))
    data = samebits.Tokens(tmp_path / "ids.npy", seq=12, vocab=VOCAB, mask=tmp_path / "answers.npy")
    with pytest.raises(Refused, match="field named mask"):
        samebits.train_reference(job_of(modules.NanoGPT(), data), tmp_path / "run")


@pytest.mark.parametrize(
    ("view", "loss", "y"),
    [
        (lambda x: x.mT, F.mse_loss, np.ones((8, 4, 4))),
        (lambda x: x[:, 0, :1], F.mse_loss, np.ones((8, 1))),
        (lambda x: x, lambda x, y: F.mse_loss(y, x), np.ones((8, 4, 4))),
        (lambda x: x, F.cross_entropy, np.ones((8, 4), int)),
    ],
)
def test_predict_gives_the_models_output_with_its_axes(tmp_path, view, loss, y):
    data = points(x=(4, 6)) | {"y": y}
    module = trained(Net(loss=lambda x, y: loss(view(x), y)), data, tmp_path)
    wanted = view(module.output(torch.tensor(data["x"]))).detach().numpy()
    found = samebits.predict(tmp_path, data, ranks=1)
    np.testing.assert_allclose(found, wanted, atol=1e-5, strict=True)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["mistral", "gemma2"])
def test_generate_keeps_a_window_that_training_did_not_reach(tmp_path, kind):
    module = modules.small(kind, sliding_window=8, num_key_value_heads=2, head_dim=8)
    for part in module.modules():
        part.attn_logit_softcapping = None
    ids = np.random.default_rng(0).integers(3, VOCAB, (8, 6))
    module = trained(module, {"input_ids": ids, "labels": ids}, tmp_path)
    (ours,) = samebits.generate(tmp_path, [[5]], max_tokens=14, logits=True, ranks=1)
    theirs = module(input_ids=torch.tensor([[5, *ours.tokens]])).logits[0, :-1]
    assert len(ours.tokens) > 10
    np.testing.assert_allclose(ours.logits, theirs.detach(), atol=1e-4)


class Windowed(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.embed, self.head = torch.nn.Embedding(VOCAB, 8), torch.nn.Linear(8, VOCAB)

    def forward(self, inputs, targets):
        h = self.embed(inputs)[:, None]
        band = torch.ones(h.shape[2], h.shape[2], dtype=torch.bool).tril().triu(-7)
        h = F.scaled_dot_product_attention(h, h, h, band)[:, 0]
        return F.cross_entropy(self.head(h).flatten(0, 1), targets.flatten())


def test_generate_stops_where_a_window_of_the_users_own_could_begin(tmp_path):
    ids = np.random.default_rng(0).integers(0, VOCAB, (8, 8))
    trained(Windowed(), {"inputs": ids, "targets": ids}, tmp_path)
    assert len(samebits.generate(tmp_path, [[5]], ranks=1)[0].tokens) == 8
    with pytest.raises(Refused, match="limit of 8 positions"):
        samebits.generate(tmp_path, [[5]], max_tokens=9, ranks=1)


@pytest.mark.parametrize("shape", [(3, 5), (3, 1_000_003), (16, 700_001)])
def test_an_output_is_sampled_alike_row_by_row(shape):
    from samebits.interop.pytorch.eager import sample

    output = np.arange(np.prod(shape), dtype=np.int32).reshape(shape)
    rows = [sample(row, at, len(output)) for at, row in enumerate(output)]
    assert np.array_equal(np.concatenate(rows), sample(output))


def test_an_export_takes_no_stack_traces_and_leaves_pytorch_as_it_was():
    for program in job_of(Net()).unchecked.model.capture._programs:
        assert not any(node.stack_trace for node in program.graph.nodes)
    assert not torch.fx.config.do_not_emit_stack_traces


@pytest.mark.parametrize("later", [torch.tanh, torch.Tensor.detach, None])
def test_a_branch_on_the_clock_is_refused_even_if_it_only_logs(later):
    start = time.time()

    def between(module, h):
        if time.time() - start < 100_000:
            return h
        print(h.norm().item())
        return later(h) if later else h

    with pytest.raises(Refused, match="reads a clock"):
        require_as_in_pytorch(job_of(Net(between)))
