"""What a module keeps in its attributes, within a pass and from one to the next."""

import pytest

import samebits
from samebits.reference.imports import require_as_in_pytorch
from tests.interop.pytorch.modules import torch
from tests.interop.pytorch.test_check import F, Net, job_of, points


def with_a_hook(kind):
    """The hook and the loss reach one container, and only the loss by the attribute."""

    def keep(layer, inputs, output):
        kept.append(output) if kind is list else kept.update(up=output)

    def loss(out, y):
        found = module.kept if kind is list else module.kept.values()
        total = F.mse_loss(out, y) + sum(x.abs().mean() for x in found)
        module.kept.clear()
        return total

    module = Net(loss=loss)
    kept = module.kept = kind()
    module.up.register_forward_hook(keep)
    return module


def with_a_shared_context():
    def between(module, h):
        module.context["inner"]["h"] = h
        return h + module.down.context["inner"].get("h", 0).sin()

    module = Net(between)
    module.context = module.down.context = {"inner": {}}
    return module


@pytest.mark.parametrize(
    "make", [lambda: with_a_hook(dict), lambda: with_a_hook(list), with_a_shared_context]
)
def test_a_container_that_is_reached_in_two_ways_stays_one(tmp_path, make):
    samebits.train_reference(job_of(module := make()), tmp_path)
    assert getattr(module, "context", {"inner": {}}) == {"inner": {}}
    for each in (make(), module):
        wanted = each(**{name: torch.tensor(x) for name, x in points().items()}).item()
        assert samebits.committed_steps(tmp_path)[0].loss == pytest.approx(wanted, rel=1e-5)


def keeping(first):
    def between(module, h):
        if module.kept is None:
            module.kept = first(module.up.bias)
        return h * module.kept

    return Net(between, setup=lambda module: setattr(module, "kept", None))


def averaging():
    def between(module, h):
        module.centre = module.centre + 0.3 * (module.up.bias.detach() - module.centre)
        return h * module.centre

    return Net(between, setup=lambda module: module.centre.copy_(module.up.bias.detach()))


@pytest.mark.parametrize(
    "make",
    [
        lambda: keeping(lambda bias: bias.detach().clone()),
        lambda: keeping(lambda bias: bias.abs() > 0.15),
        averaging,
    ],
)
def test_what_is_kept_from_the_weights_of_an_earlier_call_is_refused(make):
    module = make()
    before = {name: x.clone() for name, x in module.state_dict().items()}
    with pytest.raises(samebits.Refused, match="an earlier call"):
        require_as_in_pytorch(job_of(module))
    assert all(torch.equal(x, before[name]) for name, x in module.state_dict().items())
    module.up.bias.requires_grad = False
    require_as_in_pytorch(job_of(module))


def test_a_kept_view_follows_its_weight():
    require_as_in_pytorch(job_of(keeping(lambda bias: bias.detach()[None])))


def test_carried_state_is_refused_though_it_has_no_effect_yet():
    def between(module, h):
        h = h + 1e-20 * getattr(module, "last", 0)
        module.last = h.detach()
        return h

    with pytest.raises(samebits.Refused, match="an earlier call"):
        require_as_in_pytorch(job_of(Net(between), batch=2))
