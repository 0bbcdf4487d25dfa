"""Inference keeps packed documents apart, and a loaded model stays the one that was loaded."""

import pickle
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import samebits
from samebits import Job, Refused, Tokens, Train, nn
from samebits.data import token_fields
from samebits.data.text.tokenizer import load_tokenizer
from samebits.inference.detokenizer import Detokenizer
from samebits.inference.prompts import encode
from samebits.job import padding
from samebits.models.llama import Llama, LlamaConfig
from samebits.models.trained.model import Trained
from tests.data.tokenizers import sentence_piece

CONFIG = LlamaConfig(8, 1, 2, 8, 11, init_std=0.5)


class Own(Llama):
    def forward(self, batch):
        packing = {"documents": batch["documents"]} if "documents" in batch else {}
        logits = self.logits(batch["inputs"], **packing)
        return nn.cross_entropy(2 * logits, batch["targets"], batch["mask"])


@pytest.fixture
def file(tmp_path):
    tokens = np.random.default_rng(0).integers(1, 11, 65)
    tokens[3::4] = 0
    np.save(tmp_path / "tokens.npy", tokens)
    return tmp_path / "tokens.npy"


def rows(file, documents=False):
    return Tokens(file, seq=8, vocab=11, documents=documents)


def trained(model, data, folder):
    samebits.train_reference(Job(model(CONFIG), data, Train(1, 2)), folder / "run")
    return folder / "run"


@pytest.mark.slow
@pytest.mark.parametrize("documents", [0, False])
def test_predict_gives_a_packed_document_the_logits_that_it_has_alone(file, tmp_path, documents):
    run = trained(Llama, rows(file, documents), tmp_path)
    packed = samebits.predict(run, rows(file, 0), ranks=1)
    alone = samebits.predict(run, {"inputs": np.load(file)[None, 4:8]}, ranks=1)
    np.testing.assert_allclose(packed[0, 4:], alone[0], atol=1e-6)


@pytest.mark.slow
@pytest.mark.parametrize("model", [Llama, Own])
def test_files_are_cut_at_the_token_that_a_script_cut_at(file, tmp_path, model):
    run = trained(model, rows(file, 0), tmp_path)
    wanted = samebits.evaluate(run, rows(file, 0), ranks=1).loss
    assert samebits.evaluate(run, file, ranks=1).loss == wanted


def test_files_are_refused_if_the_run_has_no_such_token_on_record(file, tmp_path):
    run = trained(Llama, rows(file, 0).read(np.arange(4)), tmp_path)
    with pytest.raises(Refused, match="documents=TOKEN"):
        samebits.evaluate(run, file, ranks=1)


@pytest.mark.parametrize("use", ["evaluate", "score", "predict"])
def test_a_model_that_would_drop_the_documents_is_refused(file, tmp_path, use):
    run = trained(Own, rows(file), tmp_path)
    with pytest.raises(Refused, match="not traced to keep apart"):
        getattr(samebits, use)(run, rows(file, 0), ranks=1)


@pytest.mark.slow
def test_one_that_trained_on_packed_rows_without_their_documents_runs_as_it_did(
    file, tmp_path, monkeypatch
):
    class Unaware(Own):
        def forward(self, batch):
            return super().forward({name: batch[name] for name in ("inputs", "targets", "mask")})

    monkeypatch.setattr(padding, "require_documents_read", lambda job: None)  # as in 0.3.0
    run = trained(Unaware, rows(file, 0), tmp_path)
    packed, plain = (samebits.predict(run, rows(file, end), ranks=1) for end in (0, False))
    assert np.array_equal(packed, plain)


def test_threads_that_ask_at_once_get_one_graph(run, monkeypatch):
    model, trace, both = samebits.load(run, threads=1), Trained.graph_for, threading.Barrier(2)

    def wait_for_the_other(*arguments):
        try:
            both.wait(0.5)
        except threading.BrokenBarrierError:
            both.reset()  # It had to wait its turn.
        return trace(*arguments)

    monkeypatch.setattr(Trained, "graph_for", wait_for_the_other)
    with ThreadPoolExecutor(2) as pool:
        first, second = pool.map(model.graph_for, [token_fields(7)] * 2)
    assert first is second


@pytest.mark.slow
def test_a_loaded_model_keeps_the_tokenizer_and_template_that_it_was_loaded_with(
    published, tmp_path
):
    folder = shutil.copytree(published, tmp_path / "served")
    (folder / "chat_template.jinja").write_text("<{{ messages[0].content }}>")
    prompts = ["The type", [{"role": "user", "content": "Hello"}]]
    wanted = samebits.generate(folder, prompts, max_tokens=3, ranks=1)
    model = samebits.load(folder, threads=1)
    sentence_piece(folder)
    (folder / "chat_template.jinja").write_text("{{ messages[0].content }}!")
    assert model.generate(prompts, max_tokens=3) == wanted
    in_a_worker = pickle.loads(pickle.dumps(model.tokenizer))
    assert encode(prompts, in_a_worker) == [each.prompt for each in wanted]


@pytest.mark.parametrize("prompt", ["caf\xe9 au lai", "\u4e16\u754c\u4e16\u754c"])
@pytest.mark.parametrize("rest", [b"t, merci", b"t \xff merci", b"\xc3\xa9 merci \xe4\xb8"])
def test_a_cut_or_invalid_character_spoils_no_other(tmp_path, prompt, rest):
    job = tmp_path / "job.toml"
    model = 'model = {kind = "llama", dim = 8, layers = 1, heads = 2, ffn = 8, vocab = 256}'
    job.write_text(f'{model}\ndata = {{kind = "pydoc", seq = 4}}\ntrain = {{steps = 1, batch = 2}}')
    samebits.export(job, tmp_path / "out")
    tokenizer = load_tokenizer(tmp_path / "out")
    text = Detokenizer(tokenizer, list(prompt.encode()))
    for byte in rest:
        text.add(byte)
    assert text.whole() == rest.decode(errors="replace")
    stopped = Detokenizer(tokenizer, list(prompt.encode()), ["merci"])
    assert None in map(stopped.add, rest)


@pytest.fixture(params=[[1, 2, 0], [0, 1, 2, 0]])
def text(request):
    return request.param


class Bigrams(nn.Module):
    def __init__(self):
        self.embed, self.head = nn.Embedding(11, 8), nn.Linear(8, 11)

    def forward(self, batch):
        logits = self.head(self.embed(batch["inputs"]))
        return nn.cross_entropy(logits, batch["targets"], batch["mask"])


def earlier_scripts_run(folder, data, **keys):
    """As release 0.3.0 began it, with no record of whether its rows were packed."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("samebits.job.definition.document_ends", lambda data: [])
        patch.setattr("samebits.history.overlap.callers_rows", lambda job: None)
        samebits.train_reference(Job(Bigrams(), data, Train(1, 2), **keys), folder / "run")
    return folder / "run"


@pytest.mark.slow
def test_an_earlier_scripts_run_evaluates_its_own_packed_rows(tmp_path, text):
    np.save(file := tmp_path / "t.npy", np.tile(text, 20))
    data, kept = samebits.hold_out(rows(file, 0).as_the_callers(), 2)
    run = earlier_scripts_run(tmp_path, data, held_out=kept)
    found = samebits.evaluate(run, samebits.hold_out(rows(file, 0), 2)[1], ranks=1)
    assert found.loss == samebits.committed_steps(run)[-1].eval_loss


@pytest.mark.slow
def test_and_scores_them(tmp_path, text):
    np.save(file := tmp_path / "t.npy", np.tile(text, 20))
    run = earlier_scripts_run(tmp_path, rows(file, 0).as_the_callers())
    for use in (samebits.score, samebits.predict):
        assert len(use(run, rows(file, 0), ranks=1)) == len(rows(file, 0))


def test_but_takes_none_if_it_trained_on_other_rows(tmp_path, text):
    np.save(file := tmp_path / "t.npy", np.tile(text, 20))
    plain = rows(file, 0).read(np.arange(2))
    del plain["documents"]
    with pytest.raises(Refused, match="documents"):
        samebits.predict(earlier_scripts_run(tmp_path, plain), rows(file, 0), ranks=1)
