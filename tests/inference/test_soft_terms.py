"""A soft term before the cross-entropy leaves inference the plain logits."""

from contextlib import suppress

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Train, nn
from tests import needs
from tests.inference.test_whose_output import UNMASKED, Own, imported, policys_logits


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="They count as the same logits.")
def test_a_term_on_log_probabilities_does_not_reach_predict(tmp_path):
    functions = needs.module("torch").nn.functional

    def loss(model, batch):
        t, z = (x.head(x.embed(batch["inputs"])).flatten(0, 1) for x in model.children())
        soft = functions.mse_loss(z.log_softmax(-1), t.log_softmax(-1))
        return soft + functions.cross_entropy(z, batch["targets"].flatten())

    model, weights = imported(loss)
    samebits.train_reference(Job(model, UNMASKED, Train(1, 8), weights=weights), tmp_path)
    found = samebits.predict(tmp_path, UNMASKED, ranks=1)
    np.testing.assert_allclose(found, policys_logits(tmp_path), atol=1e-5)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is taken for a marked output.")
def test_an_own_models_soft_term_does_not_reach_generation(tmp_path):
    def loss(model, batch):
        t, z = (x.head(x.embed(batch["inputs"])) for x in (model.reference, model.policy))
        return nn.mse_loss(z / 4, t / 4) + nn.cross_entropy(z, batch["targets"])

    samebits.train_reference(Job(Own(loss), UNMASKED, Train(1, 8)), tmp_path)
    weights = samebits.state_dict(tmp_path)
    wanted = weights["policy.head.weight"] @ weights["policy.embed.weight"][5]
    with suppress(Refused):
        (completion,) = samebits.generate(tmp_path, [[5]], max_tokens=1, logits=True, ranks=1)
        assert np.ptp(completion.logits[0] - wanted) < 1e-5
