import json
import math

import numpy as np
import pytest
from click.testing import CliRunner

from samebits import evaluate
from samebits.cli import main
from samebits.data.tokenizer import load_tokenizer
from samebits.errors import Refused
from tests import needs
from tests.data.tokenizers import TEXT
from tests.data.writers import npy, some_tokens
from tests.inference.runs import SEQ, classifier_run, points, training_logits
from tests.models.folders import loaded


def test_the_score_is_the_same_in_every_layout(run):
    layouts = [{"ranks": 1}, {"ranks": 5}, {"ranks": 6, "tp": 3}, {"ranks": 2, "threads": 2}]
    (score,) = {evaluate(run, **layout) for layout in layouts}
    assert (score.rows, score.tokens, score.step) == (37, 37 * SEQ, 20)
    assert score.data == "held-out data"
    assert score.loss != evaluate(run, step=10, ranks=1).loss < math.log(257) - 1
    assert score.perplexity == pytest.approx(math.exp(score.loss))


def test_the_loss_is_the_mean_over_the_targets_that_count(run, tmp_path):
    tokens = some_tokens((5, SEQ + 1), 257)
    mask = (tokens % 3 > 0) & (np.arange(5) != 2)[:, None]
    logits = np.array([training_logits(run, row[:-1]) for row in tokens], np.float64)
    chosen = np.take_along_axis(logits, tokens[:, 1:, None].astype(int), 2)[..., 0]
    losses = (np.log(np.exp(logits).sum(2)) - chosen)[mask[:, 1:]]
    score = evaluate(run, npy(tmp_path, tokens), mask=npy(tmp_path, mask, "mask"), ranks=2)
    assert (score.loss, score.tokens) == (pytest.approx(losses.mean(), rel=1e-5), len(losses))


def test_the_command_scores_text_with_published_weights_as_transformers_does(published, tmp_path):
    (tmp_path / "a.txt").write_text(TEXT[:2000])
    arguments = ["eval", str(published), str(tmp_path / "a.txt"), "--seq=50", "--rows=3"]
    result = CliRunner().invoke(main, [*arguments, "--ranks=2", "--json"])
    assert result.exit_code == 0, result.output
    (tokens,) = load_tokenizer(published).encode([TEXT[:2000]], [False])
    rows = needs.module("torch").tensor([tokens[at : at + 51].tolist() for at in (0, 50, 100)])
    expected = loaded(published)(rows, labels=rows).loss.item()
    assert json.loads(result.stdout)["loss"] == pytest.approx(expected, rel=1e-5)


def test_a_users_own_model_is_scored_without_its_code(tmp_path):
    run, data = classifier_run(tmp_path), points(100, 1)
    score = evaluate(run, data, ranks=1)
    assert score == evaluate(run, data, ranks=6, tp=2)
    assert score.tokens == 100 and score.loss < 0.5
    with pytest.raises(Refused, match="names no data"):
        evaluate(run)
    with pytest.raises(Refused, match="runs only as it was trained"):
        evaluate(run, data | {"x": data["x"][:, :4]})


def test_data_that_does_not_fit_is_refused(published, tmp_path):
    with pytest.raises(Refused, match="token 409 at offset 409"):
        evaluate(published, npy(tmp_path, np.arange(500)), seq=8)
    with pytest.raises(Refused, match="every one is masked"):
        mask = npy(tmp_path, np.zeros(9, bool), "mask")
        evaluate(published, npy(tmp_path, np.arange(9)), seq=8, mask=mask)
