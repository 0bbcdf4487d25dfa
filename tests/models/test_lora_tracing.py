"""What LoRA trains depends on neither a metric, nor the caller's modes, nor earlier freezing."""

import numpy as np
import pytest

import samebits
from samebits import Job, LoRA, Train, nn
from samebits.data import Zipf
from samebits.models.llama import Llama, LlamaConfig
from samebits.reference.trainer import Reference
from tests import needs

DATA = dict(zip("xy", np.random.default_rng(0).normal(size=(2, 8, 4)), strict=True))


def trained(job):
    return [info.name for info in job.graph.parameters if info.trainable]


def gradient_norm(job):
    return Reference(job).step().grad_norm


def llama_job():
    model = Llama(LlamaConfig(8, 1, 2, 8, 11))
    return Job(model, Zipf(seq=5, vocab=11), Train(1, 2), lora=LoRA(train=("norm",)))


@pytest.mark.parametrize("mode", ["no_grad", "inference_mode"])
def test_the_callers_mode_changes_neither_a_job_nor_its_export(tmp_path, mode):
    job = llama_job()
    samebits.train_reference(job, tmp_path / "run")
    with getattr(needs.module("torch"), mode)():
        assert llama_job().graph == job.graph
        samebits.export(tmp_path / "run", tmp_path / "out")
    assert (tmp_path / "out" / "config.json").exists()


class Own(nn.Module):
    def __init__(self, logs=False, target=lambda net, y: y):
        self.net = nn.Sequential(nn.ColumnLinear(4, 8), nn.Tanh(), nn.RowLinear(8, 4))
        self.logs, self.target = logs, target

    def forward(self, batch):
        if self.logs:
            nn.metric("size", self.net[0].weight.square().mean())
        return nn.mse_loss(self.net(batch["x"]), self.target(self.net, batch["y"]))


def job_of(model, weights=None):
    return Job(model, DATA, Train(1, 4), weights=weights, lora=LoRA(2, layers=("net.0",)))


def test_a_metric_that_reads_a_weight_leaves_its_adapter():
    plain, logging = (Job(Own(logs), DATA, Train(1, 4), lora=LoRA(2)) for logs in (False, True))
    assert trained(logging) == trained(plain) != []


def test_a_frozen_model_keeps_its_no_grad():
    target = needs.module("torch").no_grad()(lambda net, y: net(y))
    frozen = Own(target=target).requires_grad_(False)
    assert gradient_norm(job_of(frozen)) == gradient_norm(job_of(Own(target=target)))
    assert not any(parameter.requires_grad for parameter in frozen.parameters())


def imported(trains=True):
    torch = needs.module("torch")

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.net = torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.Linear(8, 4))

        def forward(self, x, y):
            later = self.net(y)
            with torch.no_grad():
                target = y + later
            return torch.nn.functional.mse_loss(self.net(x), target)

    torch.manual_seed(0)
    return Module().requires_grad_(trains)


def test_a_frozen_import_keeps_its_no_grad():
    frozen, plain = (job_of(*samebits.from_torch(imported(trains))) for trains in (False, True))
    assert gradient_norm(frozen) == gradient_norm(plain)


@pytest.mark.parametrize("mode", ["no_grad", "inference_mode"])
def test_an_import_is_the_same_in_the_callers_mode(tmp_path, mode):
    torch, module = needs.module("torch"), imported()
    with getattr(torch, mode)(), torch.autocast("cpu"):
        job = job_of(*samebits.from_torch(module))
        samebits.train_reference(job, tmp_path)
    assert job.graph == job_of(*samebits.from_torch(module)).graph


class Classifier(nn.Module):
    def __init__(self):
        self.up, self.down = nn.ColumnLinear(4, 8), nn.RowLinear(8, 4)
        self.head = nn.ColumnLinear(4, 5, padded=True)

    def forward(self, batch):
        logits = self.head(self.down(self.up(batch["x"]).tanh()))
        label = nn.argmax(batch["y"], -1)
        nn.metric("accuracy", nn.argmax(logits, -1) == label)
        return nn.cross_entropy(logits / 2, label, label_smoothing=0.1)


@pytest.mark.slow
def test_an_output_layer_takes_an_adapter_whatever_reads_it(tmp_path):
    job = Job(Classifier(), DATA, Train(3, 8), lora=LoRA(2, layers=("head",)))
    samebits.train(job, tmp_path / "many", ranks=2, tp=2)
    samebits.train_reference(job, tmp_path / "one", plain=True)
    many, one = (samebits.committed_steps(tmp_path / name) for name in ("many", "one"))
    assert many[-1].digest == one[-1].digest and one[-1].loss < one[0].loss


def test_a_weight_of_both_a_column_and_a_row_layer_is_refused_by_name():
    model = Classifier()
    model.down.weight = model.up.weight
    with pytest.raises(samebits.Refused, match=r"up\.weight is the weight of both"):
        Job(model, DATA, Train(1, 8), lora=LoRA(2))


@pytest.mark.parametrize("as_layers", [True, False])
def test_a_modules_own_adapters_come_back_as_they_were(tmp_path, as_layers):
    torch, module = needs.module("torch"), imported()
    linear, tuned = torch.nn.functional.linear, module.net[1]
    tuned.lora_A, tuned.lora_B = torch.nn.Linear(8, 2, False), torch.nn.Linear(2, 4, False)

    def forward(x):
        if as_layers:
            return linear(x, tuned.weight) + tuned.lora_B(tuned.lora_A(x))
        return linear(x, tuned.weight) + linear(linear(x, tuned.lora_A.weight), tuned.lora_B.weight)

    tuned.forward = forward
    samebits.train_reference(job_of(*samebits.from_torch(module)), tmp_path)
    back = samebits.state_dict(tmp_path)
    assert back.keys() == module.state_dict().keys()
    assert np.array_equal(back["net.1.weight"], tuned.weight.detach())


@pytest.mark.parametrize(("pattern", "count"), [("norm", 1), ("*norm", 3)])
def test_a_pattern_matches_whole_parts_of_a_name(pattern, count):
    model, lora = Llama(LlamaConfig(8, 1, 2, 8, 11)), LoRA(train=(pattern,))
    job = Job(model, Zipf(seq=5, vocab=11), Train(1, 2), lora=lora)
    assert sum("norm" in name for name in trained(job)) == count


def test_a_module_sees_its_frozen_parameters_as_frozen():
    torch, module = needs.module("torch"), imported()
    module.teacher = torch.nn.Linear(4, 4)
    module.requires_grad_(False).net[1].requires_grad_(True)

    def forward(x, y):
        weights = module.teacher(x).sigmoid()
        penalty = sum(p.square().sum() for p in module.parameters() if p.requires_grad)
        return ((module.net(x) - y).square() * weights).sum() / weights.sum() + penalty

    module.forward = forward
    model, weights = samebits.from_torch(module)
    job = Job(model, DATA, Train(1, 8), weights=weights, lora=LoRA(2, layers=("net.0",)))
    wanted = forward(*(torch.tensor(x).float() for x in DATA.values())).item()
    assert Reference(job).step().loss == pytest.approx(wanted, rel=1e-5)


def test_a_frozen_network_that_a_gradient_reaches_must_be_detached_or_named():
    def job(after, **lora):
        model = Own(target=lambda net, y: after(model.teacher(y)))
        model.teacher = Own().net.requires_grad_(False)
        return Job(model, DATA, Train(1, 4), lora=LoRA(2, **lora))

    with pytest.raises(samebits.Refused, match="If it is a teacher"):
        gradient_norm(job(lambda y: y))
    assert gradient_norm(job(lambda y: y, layers=("net.0",)))
    assert trained(job(nn.Tensor.detach)) == ["net.0.lora_A.weight", "net.0.lora_B.weight"]


def asks(h):
    return 0.1 * h + 0.9 * h.detach() if h.requires_grad else h


def fills_a_view(h):
    filled = needs.module("torch").zeros(h.shape)
    filled[:, :4].copy_(h[:, :4])
    with needs.module("torch").no_grad():
        twice = filled * 2
    return h + twice


@pytest.mark.parametrize("between", [asks, fills_a_view])
def test_an_adapted_layers_result_has_a_gradient_though_it_was_frozen(between):
    def norm(trains):
        module = imported(trains)
        module.forward = lambda x, y: (module.net[1](between(module.net[0](x))) - y).square().mean()
        return gradient_norm(job_of(*samebits.from_torch(module)))

    assert norm(trains=False) == pytest.approx(norm(trains=True), rel=1e-6)


def test_transformers_names_reach_a_policy_that_comes_after_its_reference():
    class Pair(nn.Module):
        def __init__(self, after):
            self.reference = Llama(LlamaConfig(8, 1, 2, 8, 11)).requires_grad_(False)
            self.policy, self.after = Llama(LlamaConfig(8, 1, 2, 8, 11)), after

        def forward(self, batch):
            wanted = self.after(self.reference.logits(batch["inputs"]))
            return nn.mse_loss(self.policy.logits(batch["inputs"]), wanted)

    def job(after):
        return Job(Pair(after), Zipf(seq=5, vocab=11), Train(1, 2), lora=LoRA(layers=("q_proj",)))

    assert {name.split(".")[0] for name in trained(job(nn.Tensor.detach))} == {"policy"}
    with pytest.raises(samebits.Refused, match="If it is a teacher"):
        gradient_norm(job(lambda logits: logits))
