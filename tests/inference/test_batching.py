"""Callers on several threads share passes, and get the bits that they would get alone."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import samebits
from samebits.inference import batching
from samebits.runtime.decoder import Decoder

CALLS = [
    {"prompts": [f"word {n}" * (n + 1)] * (1 + n % 2), "temperature": n / 2, "seed": n}
    for n in range(3)
]


def together(model, monkeypatch, once_begun=None):
    """No call gets past its first token until all have begun. Passes then wait for all of them."""

    def line_up():
        shared = model._rank.decoders.get(model.trained.graph)
        shared._last_served = list(shared._callers)
        monkeypatch.setattr(batching, "_PATIENCE", 30)
        if once_begun:
            once_begun()

    begun = threading.Barrier(len(CALLS), line_up, timeout=60)

    def call(options):
        waits = [begun.wait]

        def on_token(*_):
            if waits:
                waits.pop()()

        return model.generate(**options, max_tokens=6, stop=[], on_token=on_token)

    with ThreadPoolExecutor(len(CALLS)) as pool:
        return [pool.submit(call, options) for options in CALLS]


def alone(run):
    return [samebits.load(run).generate(**options, max_tokens=6, stop=[]) for options in CALLS]


def test_threads_share_each_pass(run, monkeypatch):
    expected, sizes, logits = alone(run), [], Decoder.logits

    def counted(decoder, work):
        sizes.append(len(work))
        return logits(decoder, work)

    monkeypatch.setattr(Decoder, "logits", counted)
    assert [call.result() for call in together(samebits.load(run), monkeypatch)] == expected
    assert max(sizes) == 4
    assert sum(sizes) == 4 * 6


def test_an_interrupt_in_a_shared_pass_ends_only_the_call_that_it_reached(run, monkeypatch):
    expected, logits, interrupts = alone(run), Decoder.logits, []

    def interrupted(decoder, work):
        yield from logits(decoder, work)
        if len(work) == 4 and interrupts:
            raise interrupts.pop()

    monkeypatch.setattr(Decoder, "logits", interrupted)
    done = together(samebits.load(run), monkeypatch, lambda: interrupts.append(KeyboardInterrupt()))
    calls = zip(done, expected, strict=True)
    assert [call.result() == own for call, own in calls if not call.exception()] == [True, True]


def test_callers_come_and_go_and_wait_for_room(run, monkeypatch):
    monkeypatch.setattr(batching, "_MOST_SEQUENCES", 5)
    model = samebits.load(run, threads=2)

    def call(n):
        prompts = [f"{n} words"[: 2 + n % 7]] * (1 + n % 6)
        return model.generate(prompts, max_tokens=1 + n % 13, temperature=1.0), model.score(prompts)

    expected = [call(n) for n in range(40)]
    with ThreadPoolExecutor(6) as pool:
        assert list(pool.map(call, range(40))) == expected
    assert not model._rank.decoders.get(model.trained.graph).decoder.pool.arrays


def test_weights_are_quantized_once_for_calls_of_all_sizes(published):
    model = samebits.load(published, precision="int8")
    model.generate([[5] * 40], max_tokens=2)
    quantized = model._rank.decoders.quantized
    before = {key: id(array) for key, array in quantized.items()}
    for count in 3, 9, 40:
        model.generate([[n + 1] * 9 * count for n in range(count)], max_tokens=2)
        model.score([[n + 1] * count for n in range(count)])
    assert before and before == {key: id(array) for key, array in quantized.items()}


@pytest.mark.slow
def test_replicas_share_one_quantized_copy(published, monkeypatch):
    prompts, options = [[5] * 40, [6, 7]], {"precision": "int8"}
    expected, parent = samebits.load(published, **options).score(prompts), os.getpid()
    outside = Decoder._outside

    def checked(decoder, key, view):
        assert os.getpid() == parent or key in decoder._quantized or "panels/" not in key
        return outside(decoder, key, view)

    monkeypatch.setattr(Decoder, "_outside", checked)
    assert samebits.score(published, prompts, ranks=2, tp=1, **options) == expected
