"""What an import takes from other weights than its own, and from the run that it forks."""

import numpy as np
import pytest

import samebits
from tests.interop.pytorch.modules import small, torch
from tests.interop.pytorch.published import (
    BIAS,
    IDS,
    WithLoss,
    assert_same_logits,
    deepseek,
    job_of,
    saved,
    trained,
    with_experts,
)


def test_a_tensor_for_each_expert_is_joined(tmp_path):
    folder = saved(tuned := with_experts("qwen3_moe"), tmp_path / "tuned")
    model, _ = samebits.from_torch(type(tuned)(tuned.config))
    assert_same_logits(trained(tmp_path / "run", model, folder), tuned, step=0)


@pytest.mark.slow
def test_a_layer_that_the_weights_lack_keeps_the_modules_values(tmp_path):
    module = small("olmo2")
    given = {name: x for name, x in module.state_dict().items() if name != "lm_head.weight"}
    with pytest.warns(UserWarning, match="the module's own values: lm_head"):
        run = trained(tmp_path, samebits.from_torch(module)[0], given)
    assert_same_logits(run, module, step=0)
    with pytest.raises(samebits.Refused, match=r"lack lm_head\.weight, and have head"):
        job_of(samebits.from_torch(module)[0], given | {"head": module.lm_head.weight})


def test_a_gpt2_that_was_saved_without_its_head(tmp_path):
    module = small("gpt2")
    del module.config.intermediate_size
    folder = saved(module.transformer, tmp_path / "body")
    run = trained(tmp_path / "run", samebits.pretrained(folder)[0], folder)
    assert_same_logits(run, module, step=0)


@pytest.mark.slow
def test_a_wrapper_starts_from_a_run_of_the_model_in_it(tmp_path):
    first = trained(tmp_path / "first", *samebits.from_torch(small("olmo2")))
    job = job_of(samebits.from_torch(WithLoss(small("olmo2")))[0], first)
    for name, values in samebits.state_dict(first).items():
        np.testing.assert_array_equal(job.weights.arrays()[f"policy.{name}"], values)


def biased():
    module = deepseek()
    module.get_buffer(BIAS).add_(torch.linspace(-1, 1, 4))
    return module


@pytest.mark.slow
def test_buffers_that_the_weights_leave_out_come_back(tmp_path):
    module = biased()
    trained(tmp_path, samebits.from_torch(module)[0], dict(module.named_parameters()))
    np.testing.assert_array_equal(samebits.state_dict(tmp_path)[BIAS], module.get_buffer(BIAS))


@pytest.mark.slow
def test_a_fork_cannot_lose_its_parents_buffers(tmp_path):
    parent, fork = trained(tmp_path / "parent", *samebits.from_torch(biased())), tmp_path / "fork"
    model, weights = samebits.from_torch(deepseek())
    with pytest.raises(samebits.Refused, match=f"lose its parent's {BIAS}"):
        samebits.fork(parent, job_of(model, weights, steps=2), fork)
    samebits.fork(parent, job_of(model, samebits.state_dict(parent, 1), steps=2), fork)
    np.testing.assert_array_equal(samebits.state_dict(fork)[BIAS], biased().get_buffer(BIAS))


@pytest.mark.parametrize("source", ["text", "array", "clock"])
def test_a_forward_that_asks_the_outside_is_refused(tmp_path, source):
    (path := tmp_path / "weight.txt").write_text("1")
    weight = {
        "text": lambda: float(path.read_text()),
        "array": lambda: float(np.loadtxt(path)),
        "clock": lambda: float(np.datetime64("now") > np.datetime64("2000")),
    }[source]

    class Weighted(torch.nn.Linear):
        def forward(self, x):
            return weight() * super().forward(x).square().mean()

    with pytest.raises(samebits.Refused, match=r"forward (opens a file|reads a clock) at"):
        trained(tmp_path / "run", *samebits.from_torch(Weighted(3, 2)), data={"x": np.eye(4, 3)})


@pytest.mark.slow
def test_the_seed_decides_a_new_head_except_in_a_run_that_began_without_it(tmp_path):
    model, weights = samebits.pretrained(saved(small("llama"), tmp_path / "base"), num_labels=2)

    def job(seed, weights):
        data = {"input_ids": IDS, "labels": np.arange(4) % 2}
        return samebits.Job(model, data, samebits.Train(2, 4, seed=seed), weights=weights)

    first, second = (job(seed, weights).weights.read("score.weight", 0, 2) for seed in (1, 2))
    assert (first != second).all()
    samebits.train_reference(job(1, dict(weights.arrays())), tmp_path / "run", until=1)
    with pytest.raises(samebits.Refused, match=r"other starting weights.*stored_job"):
        samebits.train_reference(job(1, weights), tmp_path / "run")
    stored = samebits.stored_job(tmp_path / "run", job(1, weights).data)
    samebits.train_reference(stored, tmp_path / "run")
    assert len(samebits.committed_steps(tmp_path / "run")) == 2
