"""A shared prefix is computed once, and changes no bit."""

import numpy as np
import pytest

import samebits
from samebits.inference import batching, prefixes
from samebits.inference.decoded_scores import Row, padded
from samebits.runtime.decoder import Decoder
from samebits.runtime.decoding import cache_bytes
from tests.inference.families import CASES, LENGTH, loader, tokens

SAMPLED = {"temperature": 1.0, "stop": [], "logits": True}


@pytest.fixture
def computed(monkeypatch):
    """Gives the number of tokens that have gone through the model since it was last called."""
    counts, run = [], Decoder._run

    def counted(decoder, piece, logits):
        counts.extend(len(each) for _, each in piece)
        return run(decoder, piece, logits)

    def taken():
        total = sum(counts)
        counts.clear()
        return total

    monkeypatch.setattr(Decoder, "_run", counted)
    return taken


def generate_as_trained(model, prompts, count):
    done = model.generate(prompts, max_tokens=count, **SAMPLED)
    rows = padded([Row(x.prompt + x.tokens, True) for x in done], LENGTH, documents=False)
    for each, logits in zip(done, model.predict(rows), strict=True):
        assert each.logits.tobytes() == logits[len(each.prompt) - 1 :][:count].tobytes()
    return [[*each.prompt, *each.tokens] for each in done]


def score_as_trained(model, pairs):
    rows = [Row(a + b, np.arange(len(a + b)) >= len(a)) for a, b in pairs]
    assert model.score(pairs) == model.score(padded(rows, LENGTH, documents=False))


@pytest.mark.parametrize(("kind", "precision"), CASES)
def test_samples_turns_and_choices_compute_what_they_share_once(kind, precision, computed):
    model = loader(kind, precision)()
    chats = generate_as_trained(model, [tokens(70, 0)] * 8, 4)
    assert computed() == 69 + 8 * 4
    generate_as_trained(model, [chats[5] + tokens(10, 1)], 1)
    assert computed() == 11
    generate_as_trained(model, [[*chats[0][:66], 0, *tokens(9, 2)]], 1)  # The prompt's end changed.
    assert computed() <= 10 + prefixes._UNSETTLED_END
    score_as_trained(model, [(tokens(50, n % 2 + 3), tokens(3, n)) for n in range(8)])
    assert computed() <= 2 * 49 + 8 * 3
    model.weights_changed(1)
    generate_as_trained(model, [tokens(70, 0)], 1)
    assert computed() == 70


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["window", "hybrid"])
def test_any_branching_keeps_the_bits_within_the_memory_allowed(kind, monkeypatch):
    load, random = loader(kind, "bf16"), np.random.default_rng(0)
    graph = load().trained.graph
    most = 3 * cache_bytes(graph, 100)
    monkeypatch.setattr(batching, "prefix_bytes", lambda _: most)
    model, seen = load(), [tokens(90, 0)]
    for seed in range(60):
        starts = [
            seen[-random.integers(1, 9) % len(seen)][: random.integers(1, 120)] for _ in "abc"
        ]
        prompts = [each + tokens(random.integers(20), seed) for each in starts * 2]
        seen += generate_as_trained(model, prompts, 3)
        score_as_trained(model, [(each, tokens(2, seed)) for each in starts])
        kept = model._rank.decoders.get(graph).prefixes._kept
        parts = [x.arrays for x in {x for each in kept for x in each.stretches}]
        parts += [each.states for each in kept]
        assert sum(array.nbytes for part in parts for array in part.values()) <= most


@pytest.mark.slow
def test_ranks_of_a_tp_group_share_prefixes_alike(run):
    prompts = [f"A long beginning {n % 20}" for n in range(20)] + ["A long beginner"]
    options = {"max_tokens": 3, "temperature": 1.0}
    expected = [samebits.load(run).generate(each, **options)[0] for each in prompts[-3:]]
    assert samebits.generate(run, prompts, ranks=2, tp=2, **options)[-3:] == expected
