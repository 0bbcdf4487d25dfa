"""An edit that hardly moves the outputs shows in the numbers of the graph."""

import pytest

import samebits
from samebits.interop.export.predictions import predictions
from samebits.interop.export.settings import changed_setting, settings_of, stock_settings
from tests.interop.pytorch.modules import small, torch
from tests.interop.pytorch.published import ROWS, job_of, trained


def test_a_very_small_edit_is_no_stock_model(tmp_path):
    module = small("llama")
    module.lm_head.register_forward_hook(lambda _, x, logits: logits * 1.0005)
    run = trained(tmp_path / "run", *samebits.from_torch(module))
    with pytest.raises(samebits.Refused, match=r"a factor of 1\.0005.*--as-class"):
        samebits.export(run, tmp_path / "out")


def test_frequencies_in_16_bits_may_have_got_other_last_bits():
    assert not changed_setting({"a frequency": [(1, 0.01000977)]}, {"a frequency": [(1, 0.01)]})


def llama():
    return small("llama", num_hidden_layers=1, hidden_act="gelu")


@pytest.fixture(scope="module")
def stock():
    return stock_settings(torch, llama().eval(), {"input_ids": ROWS["inputs"]})


def hooked(layer, function):
    layer.register_forward_hook(lambda _, x, y: function(y))


def with_the_scale_in_two_parts(model):
    attention = model.layers[0].self_attn
    root, attention.scaling = attention.scaling**0.5, 1.0
    for layer in (attention.q_proj, attention.k_proj):
        hooked(layer, lambda y: y * root)


@pytest.mark.parametrize(
    ("edit", "found"),
    [
        (lambda x: setattr(x.norm, "variance_epsilon", 2e-6), "epsilon of 2e-06"),
        (lambda x: x.rotary_emb.inv_freq[-1:].mul_(0.999), "rotary frequency"),
        (lambda x: setattr(x.layers[0].mlp, "act_fn", torch.nn.GELU("tanh")), "GELU"),
        (lambda x: hooked(x.norm, lambda y: y / 1.0005), "factor of 0.9995"),
        (lambda x: hooked(x.norm, lambda y: 0.1 * y + 0.9 * y.detach()), None),
        (with_the_scale_in_two_parts, None),
        (lambda x: x.rotary_emb.half().float(), None),
    ],
)
def test_only_a_number_that_nothing_makes_up_for_is_an_edit(stock, edit, found):
    edit((module := llama()).model)
    graph = job_of(*samebits.from_torch(module), lora=samebits.LoRA(alpha=3.0)).graph
    ours = settings_of(graph, predictions(graph), dict(module.named_parameters()))
    changed = changed_setting(ours, stock)
    assert found in changed if found else changed is None
