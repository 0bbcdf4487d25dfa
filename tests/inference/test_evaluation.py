import json
import math

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import evaluate, nn
from samebits.cli import eval as eval_command
from samebits.cli import main
from samebits.data.text.tokenizer import load_tokenizer
from samebits.errors import Refused
from samebits.models.llama import Llama, LlamaConfig
from tests import needs
from tests.api.test_metrics_log import CONFIG
from tests.data.tokenizers import TEXT
from tests.data.writers import npy, some_tokens
from tests.frozen.jobs import reporting
from tests.inference.runs import SEQ, classifier_run, points, training_logits
from tests.models.folders import loaded

pytestmark = pytest.mark.slow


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


def run_on_files(folder, held_out):
    npy(folder, some_tokens(90, 50), "train")
    npy(folder, some_tokens(41, 50), "val")
    (folder / "job.toml").write_text(
        '[model]\nkind = "llama"\ndim = 8\nlayers = 1\nheads = 2\nffn = 8\nvocab = 50\n'
        f'[data]\nfiles = "train.npy"\nseq = 8\nheld_out = {held_out}\n'
        "[train]\nsteps = 1\nbatch = 2\n"
    )
    return folder / "job.toml", folder / "run"


@pytest.mark.parametrize("train", [samebits.train, samebits.train_reference])
@pytest.mark.parametrize(
    ("held_out", "name"), [("0", "train"), ("2", "train"), ('"val.npy"', "val")]
)
def test_changed_files_are_not_scored_as_the_runs_own(tmp_path, train, held_out, name):
    job, run = run_on_files(tmp_path, held_out)
    train(
        job, run, overrides={"layout.threads": 1}, **{"ranks": 1} if train is samebits.train else {}
    )
    assert evaluate(run, ranks=1).data in ("training data", "held-out data")
    if name == "val":
        assert evaluate(run, seq=4, ranks=1).rows == 10
    path = npy(tmp_path, np.load(tmp_path / f"{name}.npy")[::-1].copy(), name)
    with pytest.raises(Refused, match="has changed since the run began"):
        evaluate(run, ranks=1)
    assert evaluate(run, path, ranks=1).data == path.name


class Flattened(Llama):
    def forward(self, batch):
        logits = self.logits(batch["inputs"]).reshape(-1, 50)
        return nn.cross_entropy(logits, batch["targets"].reshape(-1))


def test_a_model_that_flattens_its_logits_is_scored_on_files(tmp_path):
    model = Flattened(LlamaConfig(dim=8, layers=1, heads=2, ffn=8, vocab=50))
    tokens = samebits.Tokens(path := npy(tmp_path, some_tokens(90, 50)), seq=8, vocab=50)
    samebits.train_reference(samebits.Job(model, tokens, samebits.Train(1, 2)), tmp_path / "run")
    score = evaluate(tmp_path / "run", path, ranks=1)
    assert (score.tokens, score.perplexity) == (88, pytest.approx(math.exp(score.loss)))
    with pytest.raises(Refused, match="among the training files"):
        samebits.Job(model, tokens, samebits.Train(1, 2), held_out=tokens)


@pytest.mark.parametrize("documents", ["true", "46"])
def test_files_and_text_are_cut_into_documents_as_the_run_was(tmp_path, documents):
    lines = [json.dumps({"text": f"{n} is {'very ' * (n % 3)}small."}) for n in range(30)]
    for name, own in ("train", lines[:20]), ("web", lines[20:]):
        (text := tmp_path / f"{name}.jsonl").write_text("\n".join(own))
        samebits.prepare([text], tmp_path / f"{name}.npy", tokenizer="bytes", pack=True)
    (path := tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 8, layers = 1, heads = 2, ffn = 8, vocab = 257}\n'
        f'data = {{files = "train.npy", seq = 24, documents = {documents}, tokenizer = "bytes"}}\n'
        'held_out = {tokens.files = "web.npy", text = {kind = "text", files = "web.jsonl"}}\n'
        "train = {steps = 1, batch = 2}\n"
    )
    samebits.train_reference(path, run := tmp_path / "run")
    (record,) = samebits.committed_steps(run)
    scores = [evaluate(run, tmp_path / name, ranks=1).loss for name in ("web.npy", "web.jsonl")]
    assert {*scores, record.metrics["eval/text/loss"]} == {record.metrics["eval/tokens/loss"]}


@pytest.mark.parametrize("seq", [24, 12])
def test_packed_documents_stay_apart_whatever_the_run_trained_on(tmp_path, seq):
    texts = ["Gulls.", "The tide", "Ada", "A lamp."]
    (tmp_path / "a.jsonl").write_text("\n".join(json.dumps({"text": text}) for text in texts))
    packed = samebits.prepare([tmp_path / "a.jsonl"], tmp_path / "a.npy", seq=seq, pack=True)
    single = samebits.prepare([tmp_path / "a.jsonl"], tmp_path / "b.npy", seq=seq)
    model = Llama(LlamaConfig(dim=8, layers=1, heads=2, ffn=8, vocab=257))
    data = samebits.Tokens(npy(tmp_path, some_tokens(500) % 256), seq=24, vocab=257)
    job = samebits.Job(model, data, samebits.Train(steps=9, batch=2), samebits.Optimizer(lr=0.1))
    samebits.train_reference(job, run := tmp_path / "run")
    samebits.export(run, tmp_path / "out")
    wanted = evaluate(run, single.path, mask=single.mask, seq=seq, ranks=1)
    for source in run, tmp_path / "out":
        score = evaluate(source, packed.path, mask=packed.mask, seq=seq, ranks=1)
        assert (score.loss, score.tokens) == (pytest.approx(wanted.loss, abs=1e-5), wanted.tokens)
    train, kept = (
        samebits.Tokens(x.path, mask=x.mask, seq=seq, vocab=257) for x in (single, packed)
    )
    job = samebits.Job(model, train, samebits.Train(steps=1, batch=2), held_out=kept)
    with pytest.raises(Refused, match="holds packed documents"):
        samebits.train_reference(job, tmp_path / "other")


def test_the_models_metrics_are_those_of_the_log_in_every_layout(tmp_path):
    job = reporting()
    samebits.train_reference(job, tmp_path, until=2, overrides={"eval.every": 2})
    logged = samebits.committed_steps(tmp_path)[-1].metrics
    expected = {name: logged[f"eval/{name}"] for name in ("entropy", "accuracy", "scale", "square")}
    for layout in {"ranks": 1}, {"ranks": 4, "tp": 2}:
        score = evaluate(tmp_path, job.held_out, **layout)
        assert score.metrics == expected
    assert score.perplexity == pytest.approx(math.exp(expected["entropy"]))
    assert f"accuracy {expected['accuracy']:.6g}  scale" in eval_command._line(score)


def test_the_named_held_out_sets_are_scored_as_in_the_log(tmp_path):
    for name, seed in ("train", 0), ("web", 1):
        np.save(tmp_path / name, np.random.default_rng(seed).integers(256, size=100))
    (tmp_path / "prose.txt").write_text("Some words to be scored, in a few rows.")
    (tmp_path / "job.toml").write_text(CONFIG)
    samebits.train_reference(tmp_path / "job.toml", run := tmp_path / "run")
    logged, sets = samebits.committed_steps(run)[-1].metrics, evaluate(run, ranks=2).sets
    assert {f"eval/{name}/loss": each.loss for name, each in sets.items()} == logged
    assert evaluate(run, tmp_path / "web.npy", ranks=1).sets == {}
    lines = CliRunner().invoke(eval_command.command, [str(run), "--ranks=1"]).stdout.splitlines()
    assert len(lines) == 3 and f"loss {sets['web'].loss:.6f}" in lines[2]
    assert lines[2].endswith("12 rows of held-out set web)")

    np.save(tmp_path / "web", np.arange(100))
    (tmp_path / "prose.txt").unlink()
    with pytest.warns(UserWarning, match="prose is left out"):
        (left,) = evaluate(run, ranks=1).sets.values()
    assert left.data == "held-out set web, which has changed since the run began"


def test_a_mixture_that_trains_across_documents_may_hold_such_rows_out(tmp_path):
    def packed(name):
        (path := tmp_path / f"{name}.jsonl").write_text(f'{{"text": "{name}"}}\n' * 20)
        done = samebits.prepare(path, tmp_path / f"{name}.npy", pack=True)
        return samebits.Tokens(done.path, seq=4, vocab=256)

    model = Llama(LlamaConfig(dim=8, layers=1, heads=2, ffn=8, vocab=256))
    data = samebits.Mixture(a=(packed("a"), 1), b=(packed("b"), 1))
    job = samebits.Job(model, data, samebits.Train(steps=1, batch=2), held_out=packed("c"))
    samebits.train_reference(job, run := tmp_path / "run")
    logged = samebits.committed_steps(run)[-1].eval_loss
    assert logged == evaluate(run, job.held_out, ranks=1).loss
