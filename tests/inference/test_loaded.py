"""A model that stays loaded, and chats as prompts."""

import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import samebits
from samebits.inference.loaded import LoadedModel
from samebits.inference.weights import load_weights
from tests import needs
from tests.inference.runs import SEQ

SAMPLED = {"max_tokens": 6, "temperature": 1.0, "seed": 3}
TEMPLATE = (
    "{% for m in messages %}<{{ m.role }}>{{ m.content }}\n{% endfor %}"
    "{% if add_generation_prompt %}<assistant>{% endif %}"
)


@pytest.mark.slow
def test_a_loaded_model_gives_the_bits_of_separate_calls_without_its_run(run, tmp_path):
    copy, data = shutil.copytree(run, tmp_path / "run"), {"inputs": np.ones((3, SEQ), int)}
    prompts = ["a long first prompt", "The "]
    with samebits.load(copy, threads=2) as model:
        shutil.rmtree(copy)
        each = [model.generate(prompt, **SAMPLED)[0] for prompt in prompts]
        assert each == samebits.generate(run, prompts, ranks=2, **SAMPLED)
        assert model.score(prompts) == samebits.score(run, prompts, ranks=2)
        assert model.predict(data).tobytes() == samebits.predict(run, data, ranks=1).tobytes()
        rows = samebits.data.Zipf(seq=SEQ, vocab=257)
        assert model.evaluate(rows, rows=3) == samebits.evaluate(run, rows, rows=3, ranks=1)
        with ThreadPoolExecutor(4) as pool:
            together = pool.map(lambda prompt: model.generate(prompt, **SAMPLED)[0], prompts * 4)
            assert list(together) == each * 4
    with pytest.raises(samebits.Refused, match="was closed"):
        model.generate("The ")


@pytest.mark.slow
def test_a_loaded_model_survives_a_refused_or_interrupted_call(run):
    model = samebits.load(run, precision="int8", threads=1)
    with pytest.raises(samebits.Refused, match="can't take ranks"):
        model.generate("The ", ranks=2)
    with pytest.raises(samebits.Refused, match="its own callback"):
        model.generate("Another", on_token=lambda *_: model.generate("x", max_tokens=1), **SAMPLED)
    expected = samebits.generate(run, "The ", precision="int8", ranks=1, **SAMPLED)
    assert model.generate("The ", **SAMPLED) == expected


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_replaced_weights_leave_nothing_of_the_old_ones(run, precision):
    def results(model):
        prompt = "a long first prompt"
        return model.generate(prompt, **SAMPLED), model.score([(prompt, " too")])

    later, earlier = (samebits.load(run, step=at, precision=precision) for at in (20, 10))
    weights = load_weights(earlier.trained.graph, earlier.trained.weights, 1)
    model = LoadedModel.over(earlier.trained, weights)
    assert results(model) == results(earlier)
    for name, values in load_weights(later.trained.graph, later.trained.weights, 1).items():
        weights[name][...] = values
    model.weights_changed(20)
    assert results(model) == results(later) != results(earlier)


@pytest.fixture
def chatty(published, tmp_path):
    folder = shutil.copytree(published, tmp_path / "chatty")
    (folder / "chat_template.jinja").write_text(TEMPLATE)
    return folder


def said(role, content):
    return {"role": role, "content": content}


def test_a_chat_gets_transformers_tokens_and_only_its_answers_are_scored(chatty, published):
    theirs = needs.module("transformers").AutoTokenizer.from_pretrained(chatty)
    chat, model = [said("system", "Be brief"), said("user", "Hello")], samebits.load(chatty)
    (done,) = model.generate(chat, **SAMPLED)
    expected = theirs.apply_chat_template(chat, add_generation_prompt=True)["input_ids"]
    assert list(done.prompt) == expected
    assert model.generate(["Hello", chat], **SAMPLED)[1] == done
    whole = theirs.apply_chat_template([*chat, said("assistant", "the cat")])["input_ids"]
    pair = expected, whole[len(expected) :]
    assert model.score([*chat, said("assistant", "the cat")]) == model.score([pair])
    with pytest.raises(samebits.Refused, match="no chat template"):
        samebits.generate(published, chat)


@pytest.mark.slow
def test_a_conversation_on_standard_input_keeps_its_turns(chatty):
    options = "--system", "Be brief", "--json", "--max-tokens", "4"
    line = [sys.executable, "-m", "samebits", "generate", chatty, *options]
    typed, ascii_only = "Hello\rMoré\r\n\n".encode(), os.environ | {"PYTHONIOENCODING": "ascii"}
    done = subprocess.run(line, input=typed, env=ascii_only, capture_output=True, check=True)
    first, second = map(json.loads, done.stdout.splitlines())
    chat = [said("system", "Be brief"), said("user", "Hello")]
    longer = [*chat, said("assistant", first["text"]), said("user", "Moré")]
    expected = samebits.generate(chatty, [chat, longer], max_tokens=4, ranks=1)
    assert [first["tokens"], second["tokens"]] == [list(each.tokens) for each in expected]
