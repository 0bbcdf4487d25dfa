"""Imported models train on real processes, come back to PyTorch, and then need none."""

import subprocess
import sys

import numpy as np
import pytest

import samebits
from samebits.errors import Refused
from tests import needs
from tests.interop.pytorch import modules
from tests.interop.pytorch.modules import VOCAB, torch
from tests.interop.pytorch.peers import agrees
from tests.models import folders

DISTILBERT = "distilbert/distilbert-base-uncased"
CONFIG = """
[model]
{model}
[data]
kind = "tokens"
files = "counting.npy"
seq = 12
[train]
steps = 6
batch = 4
precision = "bf16"
[optimizer]
lr = 0.01
"""


def digests(run):
    return [step.digest for step in samebits.committed_steps(run)]


class Weighted(torch.nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.layer = torch.nn.Linear(4, 4)

    def forward(self, x, weights):
        return (self.layer(x).square() * weights).sum() / weights.sum()


@pytest.mark.slow
def test_a_weighted_mean_trains_and_evaluates_as_in_pytorch(tmp_path):
    x, weights = np.random.default_rng(0).random((2, 8, 4), np.float32)
    data, module = {"x": x, "weights": weights * (weights > 0.3) / 50}, Weighted()
    model, start = samebits.from_torch(module)
    sgd = samebits.Optimizer(kind="sgd", lr=0.1, momentum=0.0, clip=0.0)
    settings = samebits.Train(3, 8, precision="fp32"), sgd, samebits.Schedule(kind="constant")
    job = samebits.Job(model, data, *settings, weights=start)
    samebits.train(job, tmp_path / "many", ranks=2)
    samebits.train_reference(job, tmp_path / "one")
    assert digests(tmp_path / "many") == digests(tmp_path / "one")
    losses, optimizer = [], torch.optim.SGD(module.parameters(), lr=0.1)
    for _ in range(4):
        optimizer.zero_grad()
        losses.append(module(**{name: torch.tensor(array) for name, array in data.items()}))
        losses[-1].backward()
        optimizer.step()
    ours = [step.loss for step in samebits.committed_steps(tmp_path / "many")]
    ours.append(samebits.evaluate(tmp_path / "many", data, ranks=1).loss)
    np.testing.assert_allclose(ours, [loss.item() for loss in losses], rtol=1e-5)


def without_pytorch(folder, script):
    start = "import sys; sys.modules['torch'] = sys.modules['transformers'] = None; import samebits"
    done = subprocess.run(
        [sys.executable, "-c", f"{start}\n{script}"], cwd=folder, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


def greedy(logits_of, ids, count):
    for _ in range(count):
        ids = [*ids, int(logits_of(torch.tensor([ids]))[0, -1].argmax())]
    return ids[-count:]


@pytest.fixture
def counting(tmp_path):
    np.save(tmp_path / "counting.npy", np.arange(2000) % VOCAB)
    return samebits.Tokens(tmp_path / "counting.npy", seq=12, vocab=VOCAB)


def nanogpt_job(data, seed=0, **options):
    torch.manual_seed(seed)
    module = modules.NanoGPT(dropout=0.1, **options)
    model, weights = samebits.from_torch(module)
    train, optimizer = samebits.Train(6, 4, precision="bf16"), samebits.Optimizer(lr=0.01)
    return module, samebits.Job(model, data, train, optimizer, weights=weights)


@pytest.mark.slow
def test_a_module_trains_in_any_layout_resumes_without_pytorch_and_loads_back(tmp_path, counting):
    (module, job), run = nanogpt_job(counting), tmp_path / "run"
    samebits.train_reference(job, tmp_path / "reference", plain=True)
    samebits.train(job, run, ranks=4, tp=2, hosts=2, until=2)
    with pytest.raises(Refused, match="starting weights"):
        samebits.train(nanogpt_job(counting, seed=1)[1], run, ranks=1)
    (tmp_path / "job.toml").write_text(CONFIG.format(model='kind = "stored"'))
    shown = without_pytorch(
        tmp_path,
        "data = samebits.Tokens('counting.npy', seq=12, vocab=50)\n"
        "samebits.train(samebits.stored_job('run', data), 'run', ranks=4, tp=4, until=4)\n"
        "samebits.train('job.toml', 'run', ranks=1)\n"
        "assert samebits.replay('run', data=data, ranks=1).equal == 6\n"
        "assert samebits.verify('run').ok and samebits.evaluate('run', data, ranks=1).loss > 0\n"
        "print(list(samebits.generate('run', [[7, 8, 9]], max_tokens=4, ranks=1)[0].tokens))",
    )
    assert digests(run) == digests(tmp_path / "reference")
    for name, array in samebits.state_dict(run, step=0).items():
        assert array.tobytes() == module.state_dict()[name].numpy().tobytes()
    module.load_state_dict({k: torch.from_numpy(v) for k, v in samebits.state_dict(run).items()})
    assert shown.strip() == str(greedy(lambda ids: module.eval()(ids)[0], [7, 8, 9], 4))


@pytest.mark.slow
def test_a_published_model_without_native_code_trains_and_exports(tmp_path, counting):
    transformers = needs.module("transformers")
    keys = {"num_key_value_heads": 2, "tie_word_embeddings": True}
    modules.small("phi3", **keys).save_pretrained(tmp_path / "phi")
    (config := tmp_path / "job.toml").write_text(CONFIG.format(model='pretrained = "phi"'))
    samebits.train_reference(config, tmp_path / "reference")
    samebits.train(config, tmp_path / "run", ranks=2, tp=2, until=3)
    without_pytorch(
        tmp_path,
        "samebits.train('job.toml', 'run', ranks=2, tp=1)\n"
        "assert samebits.replay('run', ranks=1).equal == 6\n"
        "samebits.export('run', 'out', as_class='transformers.Phi3ForCausalLM')",
    )
    assert digests(tmp_path / "run") == digests(tmp_path / "reference")
    back = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    trained = samebits.state_dict(tmp_path / "run")
    assert {k: v.numpy().tobytes() for k, v in back.state_dict().items()} == {
        k: v.tobytes() for k, v in trained.items()
    }


def test_a_model_that_sees_later_tokens_is_refused_for_predicting_them(counting):
    model, weights = samebits.from_torch(modules.small("bert", "MaskedLM"))
    with pytest.raises(Refused, match="BertForMaskedLM can't learn the next token"):
        samebits.Job(model, counting, samebits.Train(1, 2), weights=weights)


def test_without_transformers_such_a_model_is_refused_by_name(tmp_path, monkeypatch):
    (tmp_path / "config.json").write_text('{"model_type": "mixtral"}')
    monkeypatch.setitem(sys.modules, "transformers", None)
    with pytest.raises(Refused, match=r"model_type = 'mixtral'.*samebits\[torch\]"):
        samebits.pretrained(tmp_path)


@pytest.mark.slow
def test_the_published_distilbert_learns_to_classify_padded_rows(tmp_path):
    kind = needs.module("transformers").AutoModelForSequenceClassification
    folders.downloaded(DISTILBERT)
    torch.manual_seed(0)
    module, data = kind.from_pretrained(DISTILBERT, num_labels=2), modules.sentences(5000)
    module.distilbert.embeddings.requires_grad_(False)
    module.distilbert.transformer.layer[:5].requires_grad_(False)  # so that the run is small
    _, job = agrees(module, data, tolerance=1e-3)
    assert sum(node.op == "attention" for node in job.graph.nodes) == 6
    samebits.train(job, tmp_path / "run", ranks=2, tp=2)
    assert samebits.replay(tmp_path / "run", data=job.data, ranks=1).equal == 3
    trained = samebits.state_dict(tmp_path / "run")
    module.load_state_dict({name: torch.from_numpy(array) for name, array in trained.items()})
    ours = samebits.predict(tmp_path / "run", job.data, ranks=1)
    np.testing.assert_allclose(ours, module(**data).logits.detach(), atol=1e-4)
