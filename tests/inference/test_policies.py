"""`score` goes wherever `generate` does, and neither guesses what it was given."""

from collections import UserList

import numpy as np
import pytest
from msgspec.structs import force_setattr

import samebits
from samebits import Refused, nn
from samebits.models.llama import Llama, LlamaConfig

IDS = np.random.default_rng(0).integers(0, 32, (4, 9))
ROWS = {"inputs": IDS[:, :-1], "targets": IDS[:, 1:]}


class Policy(nn.Module):
    def __init__(self, temperature=None):
        self.lm = Llama(LlamaConfig(dim=16, layers=1, heads=2, ffn=16, vocab=32))
        self.temperature = temperature

    def forward(self, batch):
        logits = self.lm.logits(batch["inputs"])
        if self.temperature:
            logits = logits / self.temperature
        if "reward" not in batch:
            return nn.cross_entropy(logits, batch["targets"])
        loss = nn.cross_entropy(logits, batch["targets"], batch["sampled"])
        return nn.Loss(loss.values * batch["reward"], batch["sampled"])


def loaded(run, model, rows=ROWS):
    samebits.train_reference(samebits.Job(model, rows, samebits.Train(1, 4)), run)
    return samebits.load(run, threads=1)


def test_a_policy_with_other_fields_scores_a_sample_that_is_longer_than_its_rows(tmp_path):
    fields = {"reward": np.ones((4, 1)), "sampled": np.ones((4, 8), bool)}
    model = loaded(tmp_path, Policy(), ROWS | fields)
    (sample,) = model.generate([[0, 5]], max_tokens=20)
    (found,) = model.score([(sample.prompt, sample.sampled)])
    assert found.log_likelihood == pytest.approx(sum(sample.log_probs), rel=1e-6)


def test_logits_that_a_loss_has_scaled_must_be_named(tmp_path):
    model = loaded(tmp_path, Policy(temperature=0.5))
    with pytest.raises(Refused, match=r"scales the logits.*output=N"):
        model.generate([[5]], temperature=0.5)
    own, scaled = (model.generate([[5]], max_tokens=1, logits=True, output=n)[0] for n in (1, 2))
    np.testing.assert_array_equal(own.logits / 0.5, scaled.logits)


def test_the_rows_of_any_dataset_are_no_prompts_and_answers(tmp_path):
    model, pairs = loaded(tmp_path, Policy()), list(zip(*ROWS.values(), strict=True))
    assert model.score(UserList(pairs)) == model.score(ROWS)
    with pytest.raises(Refused, match="look like rows of inputs and targets"):
        model.score(pairs)


@pytest.mark.parametrize("pair", [("the sky is", " blue"), ([1, 2], [3])])
def test_a_bare_pair_is_not_taken_for_two_items(tmp_path, pair):
    with pytest.raises(Refused, match="a prompt and its answer, or two items"):
        loaded(tmp_path, Policy()).score(pair)


def test_a_run_without_a_record_of_its_output_predicts_no_scaled_logits_unasked(tmp_path):
    model = loaded(tmp_path, Policy(temperature=2.0))
    model.predict(ROWS)
    force_setattr(model.trained.sources, "output", None)
    with pytest.raises(Refused, match="output=N"):
        model.predict(ROWS)
