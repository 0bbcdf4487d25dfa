"""Where a model has several outputs that could be meant, the user names one."""

import json
import subprocess
import sys

import numpy as np
import pytest

import samebits
from samebits import Job, LoRA, Refused, Train, nn
from tests import needs
from tests.inference.test_whose_output import UNMASKED, VOCAB, Own, imported, policys_logits
from tests.jobs import without


def trained(run, model, data=UNMASKED, recorded=True, **options):
    job = Job(model, data, Train(2, 8), samebits.Optimizer(lr=0.1), **options)
    if not recorded:  # as in a run of release 0.4.0
        job.sources = without(job.sources, "output")
    samebits.train_reference(job, run, until=1)
    return run


def logits_of(model, batch):
    return [x.head(x.embed(batch["inputs"])) for x in (model.reference, model.policy)]


def soft_first(model, batch):
    t, z = logits_of(model, batch)
    return nn.mse_loss(z / 4, t / 4) + nn.cross_entropy(z, batch["targets"])


@pytest.mark.slow
@pytest.mark.parametrize("recorded", [True, False])
def test_a_term_on_log_probabilities_does_not_reach_predict(tmp_path, recorded):
    functions = needs.module("torch").nn.functional

    def loss(model, batch):
        t, z = (x.flatten(0, 1) for x in logits_of(model, batch))
        soft = functions.mse_loss(z.log_softmax(-1), t.log_softmax(-1))
        return soft + functions.cross_entropy(z, batch["targets"].flatten())

    model, weights = imported(loss)
    trained(tmp_path, model, recorded=recorded, weights=weights)
    with pytest.raises(
        Refused, match=r"several outputs.*output=N.*\n  1: policy\.head\(...inputs\),"
    ):
        samebits.predict(tmp_path, UNMASKED, ranks=1)
    found = samebits.predict(tmp_path, UNMASKED, output=1, ranks=1)
    np.testing.assert_allclose(found, policys_logits(tmp_path), atol=1e-5)


@pytest.mark.parametrize("recorded", [True, False])
def test_an_own_models_soft_term_does_not_reach_generation(tmp_path, recorded):
    logits = policys_logits(trained(tmp_path, Own(soft_first), recorded=recorded))
    prompt = UNMASKED["inputs"][:1, :1].tolist()
    with samebits.load(tmp_path) as model:
        with pytest.raises(Refused) as refusal:
            model.generate(prompt)
        assert str(refusal.value).splitlines()[1:] == [
            "  1: policy.head(...inputs), of shape (8, 6, 11) for a batch",
            "  2: (policy.head(...inputs) / 4), of shape (8, 6, 11) for a batch",
        ]
        for output, wanted in [(1, logits), (2, logits / 4)]:
            (done,) = model.generate(prompt, max_tokens=1, logits=True, output=output)
            np.testing.assert_allclose(done.logits[0], wanted[0, 0], atol=1e-5)
            np.testing.assert_allclose(model.predict(UNMASKED, output=output), wanted, atol=1e-5)
        with pytest.raises(Refused, match="has no output 3"):
            model.predict(UNMASKED, output=3)


@pytest.mark.slow
def test_the_command_takes_an_output(tmp_path):
    run = trained(tmp_path, Own(soft_first))
    command = [sys.executable, "-m", "samebits", "generate", run, "5", "--ids", "--json"]
    command += ["--ranks", "1", "--max-tokens", "4"]
    refused = subprocess.run(command, capture_output=True, text=True, check=False)
    assert refused.returncode == 2 and "\n  2: (policy.head(...inputs) / 4)" in refused.stderr
    (wanted,) = samebits.generate(run, [[5]], max_tokens=4, output=1, ranks=1)
    printed = subprocess.check_output([*command, "--output", "1"])
    assert json.loads(printed)["tokens"] == list(wanted.tokens)


def marking(model, batch):
    t, z = logits_of(model, batch)
    return nn.mse_loss(nn.output(z / 4), t) + nn.cross_entropy(z, batch["targets"])


@pytest.mark.slow
def test_a_marked_output_needs_no_name_in_a_run_that_recorded_it_or_in_its_fork(tmp_path):
    run = trained(tmp_path / "run", Own(marking))
    samebits.fork(run, samebits.stored_job(run, UNMASKED), fork := tmp_path / "fork", step=1)
    for each in (run, fork):
        found = samebits.predict(each, UNMASKED, ranks=1)
        np.testing.assert_allclose(found, policys_logits(run) / 4, atol=1e-5)
    with pytest.raises(Refused, match="several outputs"):
        samebits.predict(trained(tmp_path / "old", Own(marking), recorded=False), UNMASKED, ranks=1)


def marking_twice(model, batch):
    t, z = logits_of(model, batch)
    return (nn.output(z) + nn.output(z / 4) - t).square().mean()


def two_squares(model, batch):
    t, z = logits_of(model, batch)
    return nn.mse_loss(z / 4, t / 4) + nn.mse_loss(z, t)


@pytest.mark.slow
@pytest.mark.parametrize("loss", [marking_twice, two_squares])
def test_two_marks_or_two_other_loss_functions_need_a_name_too(tmp_path, loss):
    with pytest.raises(Refused, match="several outputs"):
        samebits.predict(trained(tmp_path, Own(loss)), UNMASKED, ranks=1)
    found = samebits.predict(tmp_path, UNMASKED, output=1, ranks=1)
    np.testing.assert_allclose(found, policys_logits(tmp_path), atol=1e-5)


def plain_first(model, batch):
    t, z = logits_of(model, batch)
    return 0.01 * nn.mse_loss(z, t) + nn.mse_loss(z.tanh(), t)


def softened_entropy(model, batch):
    t, z = logits_of(model, batch)
    return 0.01 * nn.cross_entropy(z / 4, batch["targets"]) + nn.mse_loss(z, t)


@pytest.mark.slow
@pytest.mark.parametrize("recorded", [True, False])
@pytest.mark.parametrize("loss", [two_squares, plain_first, softened_entropy])
def test_several_functions_of_one_layers_result_need_a_name(tmp_path, loss, recorded):
    with pytest.raises(Refused, match="output=N"):
        samebits.predict(trained(tmp_path, Own(loss), recorded=recorded), UNMASKED, ranks=1)
    found = samebits.predict(tmp_path, UNMASKED, output=1, ranks=1)
    np.testing.assert_allclose(found, policys_logits(tmp_path), atol=1e-5)


class TwoHeads(nn.Module):
    def __init__(self):
        self.embed, self.value = nn.Embedding(VOCAB, 8), nn.Linear(8, 1)
        self.head = nn.ColumnLinear(8, VOCAB, padded=True)
        self.up, self.down = nn.ColumnLinear(8, 16), nn.RowLinear(16, 8)

    def forward(self, batch):
        h = self.down(self.up(self.embed(batch["inputs"])).tanh())
        value = nn.mse_loss(self.value(h)[..., 0], batch["targets"].float())
        return value + self.head(h).square().mean()


@pytest.mark.slow
@pytest.mark.parametrize("lora", [None, LoRA(2, layers=("head", "value"))])
def test_a_second_head_is_listed_with_its_adapter_and_has_the_same_bits_under_tp(tmp_path, lora):
    run = trained(tmp_path, TwoHeads(), recorded=False, lora=lora)
    with pytest.raises(Refused, match="several outputs") as refusal:
        samebits.predict(run, UNMASKED, ranks=1)
    listed = str(refusal.value).splitlines()[1:]
    (output,) = [n for n, line in enumerate(listed, 1) if "head" in line]
    w = samebits.state_dict(run)
    h = np.tanh(w["embed.weight"][UNMASKED["inputs"]] @ w["up.weight"].T + w["up.bias"])
    wanted = (h @ w["down.weight"].T + w["down.bias"]) @ w["head.weight"].T + w["head.bias"]
    found = samebits.predict(run, UNMASKED, output=output, ranks=1)
    np.testing.assert_allclose(found, wanted, atol=1e-4)
    split = samebits.predict(run, UNMASKED, output=output, ranks=2, tp=2)
    assert split.tobytes() == found.tobytes()


@pytest.mark.slow
@pytest.mark.parametrize("recorded", [True, False])
def test_one_loss_function_of_a_changed_result_needs_no_name(tmp_path, recorded):
    def loss(model, batch):
        t, z = logits_of(model, batch)
        return nn.mse_loss(z.tanh(), t)

    found = samebits.predict(trained(tmp_path, Own(loss), recorded=recorded), UNMASKED, ranks=1)
    np.testing.assert_allclose(found, np.tanh(policys_logits(tmp_path)), atol=1e-5)
