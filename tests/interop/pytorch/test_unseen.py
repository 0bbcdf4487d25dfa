"""What a comparison on the first rows, in float32 and without dropout, can't show."""

import numpy as np
import pytest

import samebits
from samebits.errors import Refused
from samebits.job.padding import require_plain_rows
from samebits.reference.imports import require_as_in_pytorch
from tests.interop.pytorch import modules
from tests.interop.pytorch.modules import VOCAB, torch
from tests.interop.pytorch.peers import agrees
from tests.interop.pytorch.test_check import F, Net, job_of, points, summed


def tensors(data):
    return {name: torch.tensor(x) for name, x in data.items()}


def dropouts(job):
    rates = [x.floats[-1] for x in job.graph.nodes if x.op in ("dropout", "attention")]
    return [rate for rate in rates if rate]


def first_step(job, run):
    samebits.train_reference(job, run)
    return samebits.committed_steps(run)[0]


@pytest.mark.parametrize("bidirectional", [False, True])
@pytest.mark.parametrize("kind", [torch.nn.LSTM, torch.nn.GRU, torch.nn.RNN])
def test_a_recurrent_layer_drops_between_its_layers(kind, bidirectional):
    def between(self, h):
        output, ends = self.recurrent(h)
        return output[..., :8] + (ends[1] if kind is torch.nn.LSTM else ends)[1][:, None]

    layer = kind(8, 8, 3, batch_first=True, dropout=0.25, bidirectional=bidirectional)
    module = Net(between, setup=lambda m: setattr(m, "recurrent", layer))
    job = job_of(module, points(x=(2, 6), y=(2, 4)), batch=2)
    assert dropouts(job) == [0.25, 0.25]
    require_as_in_pytorch(job)


def test_two_readers_of_attentions_dropout_share_one_draw():
    def between(self, h):
        weights = F.dropout((h[:, None] @ h[:, None].mT).softmax(-1), 0.3, self.training)
        return (weights @ h[:, None] / (weights.sum(-1, keepdim=True) + 1))[:, 0]

    assert dropouts(job_of(Net(between), points(x=(3, 6), y=(3, 4)))) == [0.3]


class Forced(Net):
    def __init__(self, between):
        super().__init__(between)

    def output(self, x):
        with torch.autocast("cpu", enabled=False):
            return super().output(x.float())


@pytest.mark.parametrize("precision", ["bf16", "int8"])
@pytest.mark.parametrize(
    "between",
    [
        lambda m, h: h @ h.mT @ h,
        lambda m, h: F.scaled_dot_product_attention(*[h[:, None]] * 3)[:, 0],
        lambda m, h: ((h[:, None] @ h[:, None].mT).softmax(-1) @ h[:, None])[:, 0],
    ],
)
def test_products_outside_autocast_stay_in_float32(tmp_path, precision, between):
    module, data = Forced(between), points(x=(3, 6), y=(3, 4))
    step = first_step(job_of(module, data, precision=precision), tmp_path)
    (loss := module(**tensors(data))).backward()
    norm = torch.nn.utils.get_total_norm([p.grad for p in module.parameters()])
    np.testing.assert_allclose([step.loss, step.grad_norm], [loss.item(), norm], rtol=1e-5)


def test_rotary_angles_from_the_data_stay_in_float32_and_layers_are_rounded():
    ids = np.random.default_rng(0).integers(0, VOCAB, (8, 6))
    data = {"input_ids": ids, "position_ids": ids.cumsum(1), "labels": ids}
    nodes = job_of(modules.small("llama"), data, precision="bf16").graph.nodes
    assert all(x.unrounded for x in nodes if x.op == "matmul" and "rotary" in x.layer)
    assert not any(x.unrounded for x in nodes if "rotary" not in x.layer)


def test_positions_that_skip_cut_no_attention_while_the_config_has_a_cache():
    ids = torch.randint(VOCAB, (4, 6), generator=torch.Generator().manual_seed(0))
    positions = torch.tensor([0, 1, 2, 40, 41, 42]).repeat(4, 1)
    module = modules.small("llama", use_cache=True)
    agrees(module, {"input_ids": ids, "position_ids": positions, "labels": ids})


class Margin(Net):
    def __init__(self, between):
        super().__init__(between, setup=lambda m: setattr(m, "bound", 9.0))

    def train(self, mode=True, freeze=False):
        self.bound = 9.0 if mode else 8.0
        return super().train(mode)


@pytest.mark.parametrize(
    "between", [lambda m, h: h - m.bound, lambda m, h: h.clamp(max=m.bound)], ids=["seen", "unseen"]
)
def test_what_a_modules_own_train_method_switches_is_refused(between):
    module = Margin(between)
    with pytest.raises(Refused, match="after eval"):
        require_as_in_pytorch(job_of(module))
    assert module.training and module.bound == 9


def test_adapters_that_eval_merges_pass_and_are_left_unmerged():
    class Merging(Net):
        merged = False

        def train(self, mode=True):
            if mode == self.merged:
                self.down.bias.data += -0.1 if mode else 0.1
                self.merged = not mode
            return super().train(mode)

        def output(self, x):
            return super().output(x) if self.merged else super().output(x) + 0.1

    before = (module := Merging()).down.bias.clone()
    require_as_in_pytorch(job_of(module))
    assert torch.equal(module.down.bias, before)


def test_a_counter_outside_the_module_is_refused():
    class Counting(Net):
        count = 0

        def output(self, x):
            Counting.count += 1
            return super().output(x)

    with pytest.raises(Refused, match="count changes each time"):
        require_as_in_pytorch(job_of(Counting()))


@pytest.mark.parametrize("place", ["training", "held_out"])
def test_an_unread_mask_is_refused_wherever_it_hides_a_target(place):
    ids = np.arange(2000 * 4).reshape(2000, 4) % VOCAB
    whole = {"inputs": ids, "targets": ids, "mask": np.ones(ids.shape, bool)}
    hiding = whole | {"mask": np.arange(ids.size).reshape(ids.shape) != 4001}

    def job(training=whole, held_out=whole):
        model, weights = samebits.from_torch(modules.NanoGPT())
        train = samebits.Train(1, 2)
        return samebits.Job(model, training, train, weights=weights, held_out=held_out)

    require_plain_rows(job())
    with pytest.raises(Refused, match="field named mask"):
        require_plain_rows(job(**{place: hiding}))


def test_a_ramp_takes_no_sum_that_starts_at_zero_but_any_mean():
    def job(loss):
        return job_of(Net(loss=loss), ramp=((1, 2),))

    with pytest.raises(Refused, match=r"train\.ramp"):
        require_as_in_pytorch(job(lambda x, y: F.mse_loss(x, y) + summed(x, x.detach())))
    require_as_in_pytorch(job(lambda x, y: summed(x, y) / len(x)))
    require_as_in_pytorch(job(lambda x, y: (x * y.abs()).sum() / (y.abs().sum() + 1e-8)))


def test_a_penalty_beside_a_clamp_that_may_bind_is_refused():
    def job(weights_of, least):
        def loss(x, y):
            weights = weights_of(y)
            mean = (x.square() * weights).sum() / weights.sum().clamp(min=least)
            return mean + module.up.weight.square().sum()

        return job_of(module := Net(loss=loss))

    with pytest.raises(Refused, match="would shrink"):
        job(torch.abs, 1).spec  # noqa: B018
    assert job(torch.abs, 1e-6).spec
    assert job(lambda y: (y > 0).long().float(), 1).spec
    assert job(lambda y: (y > 0).float()[:, :1].expand_as(y) * (1 - (y > 2).float()), 1).spec
    assert job(lambda y: torch.where(y > 0, 1.0, 0.0), 1).spec


@pytest.mark.parametrize("reduction", ["mean", "sum", "none"])
def test_l1_loss_keeps_its_weight(reduction):
    def loss(x, y):
        return F.l1_loss(x, y, reduction=reduction, weight=y.abs()).mean()

    agrees(Net(loss=loss), tensors(points()))
    require_as_in_pytorch(job_of(Net(loss=loss)))


@pytest.mark.parametrize(
    "look_up", [F.embedding, lambda ids, table: table.index_select(0, ids)], ids=["ids", "select"]
)
def test_a_negative_id_into_a_buffer_ends_the_job(tmp_path, look_up):
    class Table(Net):
        def forward(self, ids, y):
            return F.mse_loss(self.output(look_up(ids, self.table)), y)

    module = Table(setup=lambda m: m.register_buffer("table", torch.rand(5, 6)))
    job = job_of(module, {"ids": np.arange(8) % 5 - 1, "y": points()["y"]})
    job.unchecked.model = None  # as if that row came later
    with pytest.raises(Refused, match="-1"):
        samebits.train_reference(job, tmp_path)


def test_a_detached_part_of_a_fused_layer_stays_in_its_trained_weight():
    class Fused(Net):
        def output(self, x):
            value, gain = self.up(x).chunk(2, -1)
            return value * gain.detach()

    assert all(info.trainable for info in job_of(Fused()).graph.parameters)


@pytest.mark.slow
def test_metrics_with_weights_and_terms_are_pytorchs(tmp_path):
    class Logging(Net):
        def forward(self, x, weights, label):
            output = self.output(x)
            entropy = F.cross_entropy(output, label)
            weighted = (output.square().mean(1) * weights).sum() / weights.sum().clamp(min=1)
            metrics = {"weighted": weighted, "total": entropy + 0.1 * output.square().mean()}
            metrics["rest"] = (1 - (weighted + self.up.bias.sum()) / 2 - entropy).detach()
            return {"loss": entropy, "metrics": metrics}

    data = {"x": points()["x"], "weights": np.arange(8, dtype="f4") / 50, "label": np.arange(8) % 4}
    data["label"][5] = -100
    module = Logging()
    step = first_step(job_of(module, data), tmp_path)
    held_out = samebits.evaluate(tmp_path, data, step=0, ranks=1).metrics
    wanted = {name: x.item() for name, x in module(**tensors(data))["metrics"].items()}
    logged = {k[6:]: x for k, x in step.metrics.items() if k.startswith("train/")}
    assert logged == pytest.approx(wanted, rel=1e-5) == held_out


def test_a_relu_that_is_off_stops_an_infinite_gradient():
    agrees(Net(lambda m, h: (2 * h.relu()).sqrt()), tensors(points()))


@pytest.mark.parametrize(
    "function",
    [
        lambda zero, h: torch.xlogy(zero, h.abs()),
        lambda zero, h: torch.special.xlog1py(zero, 3 * h),
        lambda zero, h: zero.sinc(),
        lambda zero, h: F.hardsigmoid(zero + 3) + F.hardsigmoid(zero - 3),
        lambda zero, h: F.hardswish(zero + 3) + 2 * F.hardswish(zero - 3),
    ],
)
def test_gradients_at_zero_are_pytorchs(function):
    agrees(Net(lambda m, h: h + function(h - h.detach(), h)), tensors(points()))


@pytest.mark.parametrize("whole", [False, True])
def test_a_compiled_module_trains_as_the_plain_one(tmp_path, whole):
    module = Net()
    wanted = module(**tensors(points())).item()
    if whole:
        module = torch.compile(module)
    else:
        module.up = torch.compile(module.up)
    assert first_step(job_of(module), tmp_path).loss == pytest.approx(wanted, rel=1e-5)


def with_extras(self):
    self.gain, self.empty = (torch.nn.Parameter(torch.ones(size)) for size in ((), (0, 8)))
    self.register_buffer("links", torch.eye(8).to_sparse())
    self.register_buffer("task", torch.tensor(1))


@pytest.mark.parametrize(
    "between",
    [
        lambda m, h: h * m.gain.sum(0),
        lambda m, h: h @ m.links.to_dense(),
        lambda m, h: h @ torch.cat([m.empty, torch.eye(8)]),
        lambda m, h: h * torch.arange(32.0).view(4, 8).gather(1, torch.arange(8)[None]),
    ],
)
def test_unusual_forms_train(between):
    require_as_in_pytorch(job_of(Net(between, setup=with_extras)))


@pytest.mark.parametrize(
    "between",
    [
        lambda m, h: h[h[:, 0] < 2][:, None][:, 0],
        lambda m, h: torch.cat(h[h[:, 0] < 2].chunk(2, -1), -1),
        lambda m, h: h * m.up.bias[m.task],
        lambda m, h: h + h[:, :0].sum(1, keepdim=True),
    ],
)
def test_what_cant_be_imported_is_refused_with_its_line(between):
    with pytest.raises(Refused, match=r"test_unseen\.py:\d+"):
        job_of(Net(between, lambda x, y: x.mean(), with_extras))


def test_a_train_method_that_is_a_loop_is_not_called():
    class Looping(Net):
        def train(self, loader, epochs):
            raise AssertionError

    require_as_in_pytorch(job_of(Looping()))


def test_a_metrics_term_with_an_empty_mask_adds_nothing(tmp_path):
    def loss(x, y):
        main, rare = F.mse_loss(x, y), y > 100
        on_rare = (x * rare).sum() / rare.sum().clamp(min=1)
        return {"loss": main, "metrics": {"first": on_rare + main, "last": main + on_rare}}

    step = first_step(job_of(Net(loss=loss)), tmp_path)
    assert step.metrics["train/first"] == step.metrics["train/last"] == pytest.approx(step.loss)


def test_a_module_that_was_made_in_inference_mode_is_refused():
    with torch.inference_mode():
        module = Net()
    with pytest.raises(Refused, match="Make it outside"):
        job_of(module)


@pytest.mark.parametrize(
    "loss",
    [
        lambda logs, y: F.nll_loss(logs.view(-1, 4), y.view(-1)),
        lambda logs, y: F.nll_loss(logs.transpose(1, 2), y),
        lambda logs, y: F.nll_loss(logs[:, :-1].reshape(-1, 4), y[:, 1:].reshape(-1)),
    ],
)
def test_nll_loss_takes_a_view_of_a_log_softmax(loss):
    data = points((4, 6)) | {"y": np.arange(32).reshape(8, 4) % 3}
    require_as_in_pytorch(job_of(Net(loss=lambda x, y: loss(x.log_softmax(-1), y)), data))
    with pytest.raises(Refused, match="nll_loss"):  # Its classes are on another axis.
        job_of(Net(loss=lambda x, y: loss(x.log_softmax(1), y)), data)


@pytest.mark.slow
@pytest.mark.parametrize("kept", [[1], [0, 0]])
def test_a_module_that_works_only_without_a_cache_is_told_so(tmp_path, kept):
    module = modules.small("llama")
    module.model.layers = torch.nn.ModuleList(module.model.layers[i] for i in kept)
    module.config.num_hidden_layers = len(kept)
    data = dict.fromkeys(("input_ids", "labels"), np.arange(48).reshape(8, 6))
    with pytest.raises(Refused, match="use_cache = False"):
        samebits.train_reference(job_of(module, data, steps=2), tmp_path)
    assert module.config.use_cache
    module.config.use_cache = False
    samebits.train_reference(job_of(module, data, steps=2), tmp_path)


def test_attention_with_dropout_may_be_made_contiguous():
    def attend(self, h):
        heads = h.view(-1, 2, 2, 2).transpose(1, 2)
        y = F.scaled_dot_product_attention(heads, heads, heads, dropout_p=0.1 * self.training)
        return y.transpose(1, 2).contiguous().view(-1, 8)

    require_as_in_pytorch(job_of(Net(attend)))


class Scaling(Net):
    def output(self, x):
        return super().output(x / 255 if x.dtype == torch.uint8 else x.float())


SCALES = {torch.int8: 1, torch.uint8: 255}


class LookingUp(Net):
    def output(self, x):
        dtype = x.dtype
        return super().output(x / SCALES.get(dtype, 1))


class Masking(Net):
    def output(self, x):
        mask = torch.ones(6, dtype=torch.uint8)
        return super().output((x * mask + (torch.arange(6, dtype=x.dtype) - 3)).float())


class Casting(Net):
    def output(self, x):
        return super().output((x.long() if x.dtype == torch.uint8 else x).float())


def test_a_branch_on_a_type_that_the_data_may_have_had_is_refused():
    data = points() | {"x": torch.arange(48, dtype=torch.uint8).view(8, 6).numpy()}
    for module in (Scaling(), LookingUp()):
        with pytest.raises(Refused, match="uint8"):
            require_as_in_pytorch(job_of(module, data))
    require_as_in_pytorch(job_of(Casting(), data))
    require_as_in_pytorch(job_of(Masking(), data))
    require_as_in_pytorch(job_of(Scaling(), data | {"x": data["x"].astype(int) + 300}))
    require_as_in_pytorch(job_of(Scaling()))


class Holding(Net):
    pixels = torch.uint8

    def __init__(self, scale):
        super().__init__()
        self.scale, self.up.kinds = scale, {"sound": [torch.int16], "name": "uint8"}

    def scale_of(self, dtype):
        return 255 if dtype == self.pixels else 1

    def output(self, x):
        return super().output(x / self.scale(self, x))


PIXELS = points() | {"x": np.arange(48, dtype=np.uint8).reshape(8, 6)}


@pytest.mark.parametrize(
    "scale",
    [
        lambda self, x: 255 if x.dtype == self.pixels else 1,
        lambda self, x: 32768 if x.dtype in self.up.kinds["sound"] else 1,
        lambda self, x: 255 if x.dtype == getattr(torch, self.up.kinds["name"]) else 1,
        lambda self, x, kind=torch.uint8: 255 if x.dtype == kind else 1,
        lambda self, x: self.scale_of(x.dtype),
        lambda self, x: 255 if x.dtype in (torch.uint8, torch.uint32, torch.uint64) else 1,
        lambda self, x: 255 if str(x.dtype) == "torch.uint8" else 1,
        lambda self, x: float(torch.iinfo(x.dtype).max),
    ],
)
def test_so_is_a_branch_on_a_type_that_is_held_elsewhere(scale):
    with pytest.raises(Refused, match="integers as int64"):
        require_as_in_pytorch(job_of(Holding(scale), PIXELS))


def test_but_not_one_on_int64_in_a_module_that_holds_such_a_type():
    module = Holding(lambda self, x: self.up.in_features if x.dtype == torch.int64 else 1)
    require_as_in_pytorch(job_of(module, PIXELS))
    module = Holding(lambda self, x: self.scale_of(None) + (x.dtype == torch.int64))
    require_as_in_pytorch(job_of(module, PIXELS))
