import json

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import generate, nn
from samebits.calls.caches import CachePool
from samebits.cli import main
from samebits.data.text.tokenizer import Bytes
from samebits.errors import Refused
from samebits.inference import generation
from samebits.inference.detokenizer import Detokenizer
from samebits.models.llama import Llama, LlamaConfig
from tests import needs
from tests.inference.runs import SEQ, classifier_run, config, training_logits
from tests.models.folders import DISTIL, downloaded, loaded

PROMPTS = ["The ", "x", "An assignment", "caf\u00e9"]
SAMPLED = {"max_tokens": 10, "temperature": 1.0, "top_k": 40, "top_p": 0.95, "seed": 3}


@pytest.mark.slow
@pytest.mark.parametrize(
    "layout", [{"threads": 1}, {"ranks": 3, "tp": 3}, {"ranks": 4, "tp": 2, "threads": 2}]
)
def test_logits_are_those_of_the_training_forward_pass(run, layout):
    for done in generate(run, PROMPTS, logits=True, **SAMPLED, **layout):
        expected = training_logits(run, [*done.prompt, *done.tokens[:-1]])
        assert done.logits.tobytes() == expected[len(done.prompt) - 1 :].tobytes()


@pytest.mark.slow
def test_a_completion_depends_on_its_prompt_and_seed_alone(run):
    crowd = [f"word {index}" for index in range(2 * generation.SLOTS)]
    (alone,) = generate(run, "The ", ranks=1, **SAMPLED)
    *_, first, repeat = generate(run, [*crowd, "The ", "The "], ranks=1, stop=[], **SAMPLED)
    assert first == alone == generate(run, ["x", "The "], ranks=5, **SAMPLED)[1]
    assert repeat != alone != generate(run, "The ", **SAMPLED | {"seed": 4})[0]


@pytest.mark.slow
def test_a_stop_token_ends_only_its_own_completion(run):
    prompts = [f"word {index}" for index in range(generation.SLOTS + 5)]
    free, ended = (generate(run, prompts, ranks=1, stop=s, **SAMPLED) for s in ([], [32]))
    assert sum(done.stopped for done in ended) > 0
    for whole, cut in zip(free, ended, strict=True):
        assert cut.stopped == (32 in whole.tokens)
        assert cut.tokens == whole.tokens[: [*whole.tokens, 32].index(32)]


@pytest.mark.slow
def test_a_waiting_prompt_takes_the_place_of_the_first_that_ends(run):
    prompts, order = [f"word {index}" for index in range(generation.SLOTS + 1)], []
    options = SAMPLED | {"ranks": 1, "on_token": lambda number, *_: order.append(number)}
    stop = generate(run, prompts[0], stop=[], **SAMPLED)[0].tokens[1]
    done = generate(run, prompts, stop=[stop], **options)
    assert len(done[0].tokens) <= 1 and done[-1].tokens
    assert set(order[order.index(generation.SLOTS) :]) > {generation.SLOTS}


@pytest.mark.parametrize(
    ("lengths", "capacities"), [((9, 1), [10, 2]), ((9, 1, 4), [10, 5]), ((1, 4, 1, 9), [10, 10])]
)
def test_a_cache_has_room_only_for_the_prompts_it_may_get(run, monkeypatch, lengths, capacities):
    prompts, opened, plain = [[65] * length for length in lengths], [], CachePool.open
    options = {"max_tokens": 2, "stop": []}

    def open_caches(pool, sizes):
        opened.extend(sizes)
        return plain(pool, sizes)

    with samebits.load(run, threads=1) as model:
        alone = [model.generate([prompt], **options)[0] for prompt in prompts]
        monkeypatch.setattr(generation, "SLOTS", 2)
        monkeypatch.setattr(CachePool, "open", open_caches)
        assert model.generate(prompts, **options) == alone
    assert opened == capacities


def test_streamed_text_waits_for_whole_characters():
    text = Detokenizer(Bytes(), list("\u00e9\u00e9\u00e9\u00e9a".encode()))
    assert [text.add(byte) for byte in "n\u00e9\u4e16".encode()] == [
        *("n", "", "\u00e9"),
        *("", "", "\u4e16"),
    ]


@pytest.mark.slow
@pytest.mark.parametrize("real", [False, True])
def test_greedy_text_from_published_weights_is_that_of_transformers(published, real):
    source = downloaded(DISTIL) if real else published
    (done,) = generate(source, "The capital of France is", max_tokens=8, stop=[], threads=2)
    torch, peer = needs.module("torch"), loaded(source)
    logits = peer(torch.tensor([done.prompt + done.tokens[:-1]])).logits[0]
    assert done.tokens == tuple(logits.argmax(-1)[-8:].tolist())
    assert done.text.startswith(" the capital of") == real


@pytest.mark.slow
def test_the_command_prints_text_numbers_or_json(run):
    def output(*arguments):
        result = CliRunner().invoke(main, ["generate", str(run), "--max-tokens=6", *arguments])
        assert result.exit_code == 0, result.output
        return result.stdout

    (done,) = generate(run, "The ", max_tokens=6)
    assert output("The ") == f"The {done.text}\n"
    assert json.loads(output("The ", "--json", "--ranks=2"))["tokens"] == list(done.tokens)
    assert output("--ids", "84 104 101 32").split() == list(map(str, done.tokens))


@pytest.mark.parametrize(
    ("prompts", "options", "cause"),
    [
        ([], {}, "no prompt"),
        (["a", ""], {}, "Prompt 2 is empty"),
        ([[1, 257]], {}, "token 257, outside"),
        ([1, 2], {}, "text or a list of tokens"),
        ("a", {"temperature": -1}, "temperature"),
        ("a", {"top_p": 0}, "top_p"),
        ("a", {"max_tokens": 0}, "at least 1"),
        ("a", {"max_tokens": 2**21}, "limit of"),
        ("a", {"max_tokens": 2.5}, "whole number"),
        ("a", {"stop": [""]}, "A stop is text"),
        ("a", {"stop": [257]}, "A stop is text"),
        ("a", {"stop": [b"."]}, "A stop is text"),
        ("a", {"tp": 4}, "Degrees that work: 1, 2, 3, 6"),
        ("a", {"ranks": 3, "tp": 2}, "whole groups"),
        ("a", {"step": 7}, "no checkpoint of step 7"),
    ],
)
def test_bad_requests_are_refused(run, prompts, options, cause):
    with pytest.raises(Refused, match=cause):
        generate(run, prompts, **{"max_tokens": SEQ // 2} | options)


def test_a_model_that_is_no_language_model_is_refused(tmp_path):
    with pytest.raises(Refused, match="not a language model"):
        generate(classifier_run(tmp_path), [[1]])


@pytest.mark.slow
def test_a_users_own_language_model_generates_from_its_stored_graph(tmp_path):
    class Bigram(samebits.nn.Module):
        def __init__(self):
            self.embed = samebits.nn.Embedding(7, 8)
            self.head = samebits.nn.Linear(8, 7)

        def forward(self, batch):
            logits = self.head(self.embed(batch["inputs"]))
            return samebits.nn.cross_entropy(logits, batch["targets"])

    inputs = np.arange(28).reshape(7, 4) % 7
    rows = {"inputs": inputs, "targets": (inputs + 1) % 7}
    job = samebits.Job(Bigram(), rows, samebits.Train(40, 7), samebits.Optimizer(lr=0.1))
    samebits.train_reference(job, tmp_path)
    assert generate(tmp_path, [[5]], max_tokens=4)[0].tokens == (6, 0, 1, 2)
    with pytest.raises(Refused, match="--tokenizer"):
        generate(tmp_path, "text")


class Flattened(Llama):
    def forward(self, batch):
        logits = self.logits(batch["ids"][:, :-1])
        return nn.cross_entropy(logits.reshape(-1, 50), batch["ids"][:, 1:].reshape(-1))


class ShiftedInputs(Llama):
    def forward(self, batch):
        return nn.cross_entropy(self.logits(batch["ids"][:, :-1]), batch["ids"][:, 1:])


class ShiftedLogits(Llama):
    def forward(self, batch):
        logits = self.logits(batch["ids"])[:, :-1]
        return nn.cross_entropy(logits.reshape(-1, 50), batch["ids"][:, 1:].reshape(-1))


def counting_run(folder, kind=ShiftedInputs):
    """A model that has learned to count to 50. As bytes, 43 to 47 are "+,-./"."""
    model = kind(LlamaConfig(dim=32, layers=1, heads=4, ffn=64, vocab=50))
    rows = {"ids": (np.arange(9 * 50) % 50).reshape(50, 9)}
    job = samebits.Job(model, rows, samebits.Train(60, 8), samebits.Optimizer(lr=0.01))
    samebits.train_reference(job, folder)
    return folder


@pytest.mark.slow
@pytest.mark.parametrize("kind", [Flattened, ShiftedInputs, ShiftedLogits])
def test_a_model_generates_however_its_loss_arranges_the_logits(tmp_path, kind):
    assert generate(counting_run(tmp_path, kind), [[7, 8]], max_tokens=3)[0].tokens == (9, 10, 11)


@pytest.mark.slow
def test_a_stop_string_ends_the_text_and_is_never_streamed(tmp_path):
    run, shown = counting_run(tmp_path), []
    options = {"tokenizer": "bytes", "max_tokens": 6, "ranks": 2, "tp": 2}
    (done,) = generate(run, "*+", stop=["./", "-x"], on_token=lambda *x: shown.append(x), **options)
    assert (done.text, done.tokens, done.stopped) == (",-", (44, 45, 46), True)
    assert shown == [(0, 44, ","), (0, 45, ""), (0, 46, "-")]
    assert generate(run, "*+", stop="+,", **options)[0].text == ",-./01"
    arguments = ["generate", str(run), "*+", "--tokenizer=bytes", "--stop=./"]
    assert CliRunner().invoke(main, arguments).stdout == "*+,-\n"


@pytest.mark.slow
def test_stop_strings_leave_the_end_tokens_in_force(tmp_path, monkeypatch):
    monkeypatch.setattr(Bytes, "stops", frozenset([46]))
    run, options = counting_run(tmp_path), {"tokenizer": "bytes", "max_tokens": 5, "ranks": 1}
    assert generate(run, "*+", stop=["x"], **options)[0].text == ",-"
    assert generate(run, "*+", stop=[48], **options)[0].text == ",-./"


@pytest.mark.slow
def test_a_stop_string_may_end_inside_a_token_of_a_published_tokenizer(published):
    (free,) = generate(published, "The cat", max_tokens=8, stop=[], ranks=1)
    stop = free.text.replace("\ufffd", "")[-1]
    (cut,) = generate(published, "The cat", max_tokens=8, stop=stop, ranks=1)
    assert (cut.text, cut.stopped) == (free.text[: free.text.index(stop)], True)


@pytest.mark.slow
def test_by_default_each_completion_ends_at_the_models_last_position(tmp_path):
    samebits.train_reference(config(tmp_path, "gpt2"), tmp_path / "run", until=1)
    completions = generate(tmp_path / "run", ["a", "b" * SEQ], ranks=1)
    assert [len(done.tokens) for done in completions] == [SEQ, 1]
    with pytest.raises(Refused, match=f"limit of {SEQ} positions"):
        generate(tmp_path / "run", "b" * (SEQ + 1))
