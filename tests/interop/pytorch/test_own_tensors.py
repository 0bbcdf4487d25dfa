"""An import trains the module's own tensors, and only those that are to train."""

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train
from samebits.reference.imports import require_as_in_pytorch
from tests import needs
from tests.interop.pytorch.modules import VOCAB, small, torch
from tests.interop.pytorch.test_check import F, Net, job_of, points

IDS = np.random.default_rng(0).integers(3, VOCAB, (8, 6))


def trainable(job):
    return {info.name for info in job.graph.parameters if info.trainable}


def test_the_module_can_be_frozen_before_and_after_a_job():
    model, weights = samebits.from_torch(module := Net())
    for layer in ("down.", "up."):
        for name, parameter in module.named_parameters():
            parameter.requires_grad = name.startswith(layer)
        job = Job(model, points(), Train(1, 8), weights=weights)
        require_as_in_pytorch(job)
        assert trainable(job) == {f"{layer}weight", f"{layer}bias"}
    module.requires_grad_(False)
    with pytest.raises(Refused, match="no parameter that can be trained"):
        Job(model, points(), Train(1, 8), weights=weights)


def test_an_attribute_that_follows_a_weight_is_refused_if_it_is_read():
    def setup(module):
        module.view = module.down.weight.detach()

    require_as_in_pytorch(job_of(Net(setup=setup)))
    with pytest.raises(Refused, match=r"down\.weight .*share memory"):
        require_as_in_pytorch(job_of(Net(lambda m, h: h + m.view[0], setup=setup)))


def test_a_state_dict_with_other_values_than_the_parameters_is_refused(tmp_path):
    def doubled(module, tensors, *_):
        tensors["up.weight"] = 2 * tensors["up.weight"]

    (module := Net()).register_state_dict_post_hook(doubled)
    with pytest.raises(Refused, match=r"state_dict has other values for up\.weight"):
        samebits.train_reference(job_of(module), tmp_path)


def test_a_state_dict_with_other_names_is_refused_for_that():
    wrappers = needs.module("torch.distributed.algorithms._checkpoint.checkpoint_wrapper")
    module = Net()
    module.up = wrappers.checkpoint_wrapper(module.up)
    with pytest.raises(Refused, match="checkpoint_wrapper"):
        job_of(module)


@pytest.mark.slow
def test_a_hidden_state_in_the_first_loss_is_not_taken_for_logits(tmp_path):
    class Distilled(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.embed, self.head = torch.nn.Embedding(VOCAB, VOCAB), torch.nn.Linear(VOCAB, VOCAB)

        def forward(self, inputs, targets):
            h = self.embed(inputs)
            return F.mse_loss(h, torch.ones_like(h)) + F.cross_entropy(self.head(h).mT, targets)

    samebits.train_reference(job_of(Distilled(), {"inputs": IDS, "targets": IDS}), tmp_path)
    with pytest.raises(Refused, match=r"several outputs.*\n  1: embed.*\n  2: head"):
        samebits.generate(tmp_path, [[5]], max_tokens=1, ranks=1)
    with pytest.raises(Refused, match="not the logits"):
        samebits.generate(tmp_path, [[5]], max_tokens=1, output=1, ranks=1)
    assert len(samebits.generate(tmp_path, [[5]], max_tokens=1, output=2, ranks=1)[0].tokens) == 1


@pytest.mark.slow
def test_an_adapter_may_hold_all_biases_and_a_head(tmp_path):
    peft = needs.module("peft")
    small("bert", "SequenceClassification").save_pretrained(base := tmp_path / "base")
    loaded = needs.module("transformers").AutoModelForSequenceClassification.from_pretrained(base)
    module = peft.get_peft_model(loaded, peft.LoraConfig(task_type="SEQ_CLS", bias="all"))
    for parameter in module.parameters():
        parameter.data += 0.1 * torch.randn_like(parameter) * parameter.requires_grad
    module.save_pretrained(tmp_path / "adapter")
    data = {"input_ids": IDS, "labels": IDS[:, 0] % 2}
    job = Job(samebits.pretrained(base)[0], data, Train(1, 8), weights=tmp_path / "adapter")
    samebits.train_reference(job, tmp_path / "run")
    wanted = module.eval()(input_ids=torch.tensor(IDS)).logits.detach()
    found = samebits.predict(tmp_path / "run", data, step=0, ranks=1)
    np.testing.assert_allclose(found, wanted, atol=1e-4)


def test_freezing_for_the_next_job_leaves_the_last_as_it_was():
    model, weights = samebits.from_torch(Net(setup=lambda m: m.up.requires_grad_(False)))
    job = Job(model, points(), Train(1, 8), weights=weights)
    model.module.requires_grad_(True)
    require_as_in_pytorch(job)


def test_lora_trains_a_new_head_of_a_frozen_model(tmp_path):
    small("bert", "PreTraining").save_pretrained(tmp_path)
    model, weights = samebits.pretrained(tmp_path, num_labels=2)
    data, lora = {"input_ids": IDS, "labels": IDS[:, 0] % 2}, samebits.LoRA(2)
    model.module.requires_grad_(False)
    job = Job(model, data, Train(1, 8), weights=weights, lora=lora)
    assert "classifier.weight" in trainable(job)


def test_one_part_of_a_fused_layer_is_not_frozen_alone():
    model, weights = samebits.from_torch(small("gpt2"))
    data = {"input_ids": IDS, "labels": IDS}
    Job(model, data, Train(1, 8), weights=weights)
    part = dict(model.named_parameters())["transformer.h.0.attn.c_attn.1.weight"]
    with pytest.raises(
        Refused, match=r"get_parameter\('transformer\.h\.0\.attn\.c_attn\.weight'\)"
    ):
        part.requires_grad = False


@pytest.mark.slow
def test_weights_at_odd_addresses_are_checked():
    """transformers maps a safetensors file as it is, and not every header is padded."""
    module = small("gpt2", num_hidden_layers=1)
    for p in module.parameters():
        raw = bytearray(1) + p.detach().numpy().tobytes()
        p.data = torch.frombuffer(raw, dtype=torch.float32, offset=1).view_as(p)
    require_as_in_pytorch(job_of(module, {"input_ids": IDS, "labels": IDS}))


@pytest.mark.parametrize("name", ["up.weight", "centre"])
def test_values_that_are_loaded_between_the_import_and_its_job_are_refused(tmp_path, name):
    model, weights = samebits.from_torch(module := Net())
    module.load_state_dict(module.state_dict() | {name: module.state_dict()[name] + 1})
    for _ in range(2):
        with pytest.raises(Refused, match=f"{name} has changed since from_torch"):
            Job(model, points(), Train(2, 8), weights=weights)
    samebits.train_reference(job_of(module), tmp_path)


def test_a_cast_or_a_load_after_the_first_job_is_no_such_change():
    model, weights = samebits.from_torch(module := Net())
    module.bfloat16()
    first = Job(model, points(), Train(2, 8), weights=weights)
    module.up.bias.data += 1
    assert Job(model, points(), Train(2, 8), weights=weights).spec == first.spec
