"""A model whose forward pass counts or draws is refused, and nothing else changes a trace."""

import array
import copy
import gc
import io
import itertools
import mmap
import os
import queue
import random
import sys
import threading
import types
import warnings
from collections import ChainMap, OrderedDict, UserDict, UserList, deque
from contextvars import ContextVar
from decimal import Decimal
from functools import cache, lru_cache

import numpy as np
import pytest

from samebits import nn
from samebits.errors import Refused
from samebits.models.llama import Llama, LlamaConfig
from tests import needs
from tests.nn import harness

BATCH = {"x": np.ones((4, 3), np.float32)}
ARGUMENTS = types.SimpleNamespace(step=0)
_calls = 0


class Warmup:
    __slots__ = ("generator", "step")

    def __init__(self):
        self.step, self.generator = 0, np.random.default_rng(0)

    def next(self):
        self.step += 1
        return self.step


class Model(nn.Module):
    """Its graph doesn't show `number` until that has passed 1,000."""

    calls = 0

    def __init__(self, number):
        self.layer, self.number = nn.Linear(3, 3), number
        self.warmup, self.notes, self.seen = Warmup(), {"step": 0}, np.zeros(1)
        self.generators, self.history = {"noise": random.Random(0)}, []
        self.steps, self.rates = itertools.count(), iter(range(5000))

    def forward(self, batch):
        y = self.layer(batch["x"])
        return (y.tanh() if self.number(self) > 1000 else y).mean()


def in_a_dict(model):
    model.notes["step"] += 1
    return model.notes["step"]


def in_an_array(model):
    model.seen += 1
    return model.seen[0]


def in_a_global(model):
    global _calls
    _calls += 1
    return _calls


def in_a_global_object(model):
    ARGUMENTS.step += 1
    return ARGUMENTS.step


def in_the_class(model):
    Model.calls += 1
    return Model.calls


def in_a_default(model, calls=[0]):  # noqa: B006
    calls[0] += 1
    return calls[0]


def in_a_closure():
    calls = 0

    def number(model):
        nonlocal calls
        calls += 1
        return calls

    return number


def after_an_import(model):
    from random import random as draw

    return draw()


@pytest.mark.parametrize(
    ("number", "message"),
    [
        (lambda model: model.warmup.next(), "Model.warmup.step changes"),
        (lambda model: next(model.steps), "Model.steps changes"),
        (lambda model: next(model.rates), "Model.rates changes"),
        (lambda model: model.history.append(0) or len(model.history), "Model.history changes"),
        (in_a_dict, "Model.notes changes"),
        (in_an_array, "Model.seen changes"),
        (in_a_global, "_calls changes"),
        (in_a_global_object, "ARGUMENTS.step changes"),
        (in_the_class, "Model.calls changes"),
        (in_a_default, "Model.number changes"),
        (in_a_closure(), "calls changes"),
        (lambda model: model.warmup.generator.random(), "from generator"),
        (lambda model: model.generators["noise"].random(), "from generators"),
        (lambda model: random.Random().random(), "without a seed"),
        (after_an_import, "Python's random module"),
    ],
)
def test_what_changes_from_pass_to_pass_is_refused_before_it_shows(number, message):
    with pytest.raises(Refused, match=message):
        harness.trace(Model(number), BATCH)


@pytest.mark.parametrize("read", [sum, lambda steps: 2000 * bool(steps[100:]), lambda steps: 0])
def test_a_growing_list_is_refused_however_it_is_read(read):
    with pytest.raises(Refused, match=r"history changes each time.*nn\.metric"):
        harness.trace(Model(lambda model: model.history.append(1) or read(model.history)), BATCH)


def by_key(holder, key):
    holder[key] += 1
    return holder[key]


@pytest.mark.parametrize(
    ("holder", "key"),
    [(UserDict(n=0), "n"), (ChainMap({"n": 0}), "n"), (UserList([0]), 0), (bytearray(1), 0)],
)
def test_so_is_a_counter_in_a_container_of_the_standard_library(holder, key):
    with pytest.raises(Refused, match="changes each time"):
        harness.trace(Model(lambda model: by_key(holder, key)), BATCH)


def by_its_name(holder):
    setattr(holder, "uses", getattr(holder, "uses", 0) + 1)  # noqa: B010


def as_a_key(holder):
    holder[holder.popitem()[0] + 1] = None


def delegating():
    yield from range(5000)


CHANGES = {
    "a name in a string": (types.SimpleNamespace, by_its_name),
    "a cached result": (lambda: cache(lambda: [0]), lambda get: by_key(get(), 0)),
    "a bounded cache's": (lambda: lru_cache(lambda: [0]), lambda get: by_key(get(), 0)),
    "the end of a long list": (lambda: [0] * 5000, lambda holder: by_key(holder, -1)),
    "a sliding window": (lambda: deque([0] * 50, 50), lambda holder: holder.append(1)),
    "a key": (lambda: {0: None}, as_a_key),
    "an array": (lambda: array.array("i", [0]), lambda holder: by_key(holder, 0)),
    "a decimal": (lambda: [Decimal(0)], lambda holder: by_key(holder, 0)),
    "bytes": (lambda: [b""], lambda holder: holder.append(holder.pop() + b"x")),
    "a queue": (queue.Queue, lambda holder: holder.put(0)),
    "a simple queue": (queue.SimpleQueue, lambda holder: holder.put(0)),
    "a text buffer": (io.StringIO, lambda holder: holder.write("a")),
    "a buffer that is read": (lambda: io.BytesIO(bytes(5000)), lambda holder: holder.read(1)),
    "a flat iterator": (lambda: np.arange(5000).flat, next),
    "a delegating generator": (delegating, next),
}


@pytest.mark.parametrize(("make", "change"), CHANGES.values(), ids=CHANGES)
def test_so_is_any_other_change_that_every_pass_makes(make, change):
    def number(model):
        change(model.kept)
        return 0

    model = Model(number)
    model.kept = make()
    with pytest.raises(Refused, match="changes each time"):
        harness.trace(model, BATCH)


@pytest.mark.parametrize("place", ["thread", "context", "environment"])
def test_so_is_one_that_is_kept_by_the_thread_or_the_process(place, monkeypatch):
    local, variable = threading.local(), ContextVar("calls", default=0)
    monkeypatch.setenv("CALLS", "0")

    def number(model):
        if place == "thread":
            local.calls = getattr(local, "calls", 0) + 1
        elif place == "context":
            variable.set(variable.get() + 1)
        else:
            os.environ["CALLS"] = str(int(os.environ["CALLS"]) + 1)
        return 0

    with pytest.raises(Refused, match="changes each time"):
        harness.trace(Model(number), BATCH)


def test_a_copy_of_a_generator_draws_the_same_in_every_pass():
    harness.trace(Model(lambda model: copy.copy(model.generators["noise"]).random()), BATCH)


def test_a_librarys_own_counter_is_not_the_models():
    def number(model):
        with warnings.catch_warnings():
            return len(warnings.__dict__) * 0 + len(sys.modules) * 0

    assert harness.trace(Model(number), BATCH) == harness.trace(Model(lambda model: 0), BATCH)


def test_a_change_that_only_the_graphs_show_is_refused(tmp_path):
    class Counting(nn.Linear):
        def forward(self, batch):
            file.write(".")
            return (super().forward(batch["x"]) * file.tell()).mean()

    refused = pytest.raises(Refused, match="other operations or constants each time")
    with open(tmp_path / "calls", "a") as file, refused:
        harness.trace(Counting(3, 3), BATCH)


def draw_in_another_thread():
    thread = threading.Thread(target=_draw)
    thread.start()
    thread.join()
    return 0


def _draw():
    return random.random(), np.random.rand()


def test_another_threads_draws_change_nothing(monkeypatch):
    harness.trace(Model(lambda model: draw_in_another_thread()), BATCH)
    tokens = dict.fromkeys(("inputs", "targets"), np.zeros((2, 4), np.int32))
    model = Llama(LlamaConfig(8, 1, 2, 8, 11))
    alone = harness.trace(model, tokens)

    def attention(*args, real=nn.attention, **options):
        draw_in_another_thread()
        return real(*args, **options)

    monkeypatch.setattr(nn, "attention", attention)
    assert harness.trace(model, tokens) == alone


def test_a_callback_of_the_collector_is_not_the_models():
    gc.callbacks.append(count := lambda phase, info: in_a_global(None))
    thresholds = gc.get_threshold()
    gc.set_threshold(1)
    try:
        harness.trace(Model(lambda model: 0), BATCH)
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(count)


def test_what_another_thread_counts_beside_a_models_settings_is_not_the_models():
    model, ticked, done = Model(None), threading.Event(), threading.Event()

    def tick():
        while not done.wait(0.001):
            model.notes["ticks"] = model.notes.get("ticks", 0) + 1
            ticked.set()

    def after_a_tick(model):
        ticked.clear()
        ticked.wait()
        return model.notes["step"]

    model.number, thread = after_a_tick, threading.Thread(target=tick)
    thread.start()
    try:
        harness.trace(model, BATCH)
    finally:
        done.set()
        thread.join()


@pytest.mark.parametrize(
    "values",
    [
        itertools.cycle(range(50)),
        itertools.chain(itertools.repeat(0, 50), itertools.repeat(1)),
        map(abs, [0] * 50),
    ],
)
def test_an_iterator_that_forward_advances_is_refused(values):
    with pytest.raises(Refused, match="changes each time"):
        harness.trace(Model(lambda model: next(values)), BATCH)


def test_so_is_a_scheduler_of_pytorch():
    torch = needs.module("torch")
    schedule = torch.optim.lr_scheduler.StepLR(torch.optim.SGD([torch.zeros(1)]), 20)
    schedule.optimizer.step()
    with pytest.raises(Refused, match="changes each time"):
        harness.trace(Model(lambda model: schedule.step() or schedule.get_last_lr()[0]), BATCH)


def test_a_model_that_caches_tensors_can_be_traced_again():
    class Caching(nn.Linear):
        length = 0

        def forward(self, batch):
            if not self.length:
                self.length, self.table = 3, nn.constant([1.0, 2, 3]).exp()
            if "sine" not in self.tables:
                self.tables["sine"] = (self.table.sin(),)
            return (super().forward(batch["x"]) * self.table * self.tables["sine"][0]).mean()

    model = Caching(3, 3)
    model.tables = {}
    assert len({repr(harness.trace(model, BATCH)) for _ in range(3)}) == 1
    model.tables["scale"] = 10
    harness.trace(model, BATCH)
    assert model.tables == {"scale": 10}


def test_an_installed_packages_counter_is_refused(monkeypatch):
    package = types.ModuleType("printer")
    package.__file__ = "/site-packages/printer.py"
    monkeypatch.setitem(sys.modules, "printer", package)
    exec("lines = 0\ndef show():\n global lines\n lines += 1", vars(package))
    with pytest.raises(Refused, match="lines changes each time"):
        harness.trace(Model(lambda model: package.show() or 0), BATCH)


@pytest.mark.parametrize("interval", [0, 1000])
def test_so_is_a_progress_bar(interval):
    bar = needs.module("tqdm").tqdm(total=99, file=io.StringIO(), mininterval=interval)
    with bar, pytest.raises(Refused, match=r"nn\.metric"):
        harness.trace(Model(lambda model: bar.update() or 0), BATCH)


def test_a_model_may_hold_any_subclass_of_dict():
    class Settings(OrderedDict):
        def __init__(self, scale):
            super().__init__(scale=scale)

    model = Model(lambda model: model.notes["scale"])
    model.notes = Settings(2)
    harness.trace(model, BATCH)


class Keeping(nn.Linear):
    table = last = first = None

    def __init__(self, term):
        super().__init__(3, 3)
        self.term = term

    def forward(self, batch):
        if self.table is None:
            self.table, self.first = nn.constant([1.0, 2, 3]).exp(), self.bias.detach().clone()
            self.view, self.zeros = self.bias[None], nn.zeros_like(batch["x"])
            self.places = nn.positions(batch["x"]).float()
        y = super().forward(batch["x"]) * self.table
        loss = (y + self.term(self)).tanh().mean()
        self.last = y.detach()
        return loss


@pytest.mark.parametrize(
    "term",
    [
        lambda m: 0 if m.last is None else m.last,
        lambda m: m.first,
    ],
)
def test_a_tensor_from_the_rows_or_weights_of_an_earlier_pass_is_refused(term):
    with pytest.raises(Refused, match="an earlier call"):
        harness.trace(Keeping(term), BATCH)


def test_unless_it_is_unused_or_a_view_or_frozen():
    harness.trace(Keeping(lambda model: model.view + model.zeros + model.places), BATCH)
    frozen = Keeping(lambda model: model.first)
    frozen.bias.requires_grad = False
    harness.trace(frozen, BATCH)


def test_outputs_that_are_collected_for_a_log_are_refused():
    def collect(model):
        model.seen = None if model.last is None else nn.cat([model.last, model.last])
        return 0

    with pytest.raises(Refused, match=r"an earlier call.*nn\.metric"):
        harness.trace(Keeping(collect), BATCH)


@pytest.mark.parametrize("use", [lambda x: x.mean(0), lambda x: x.T])
def test_a_kept_tensor_whose_use_would_mix_rows_is_refused(use):
    with pytest.raises(Refused, match="a second time"):
        harness.trace(Keeping(lambda m: 0 if m.last is None else use(m.last)), BATCH)


def test_a_cached_tensor_that_each_pass_changes_is_refused():
    def decay(model):
        model.table = model.table * 0.99
        return 0

    with pytest.raises(Refused, match="an earlier call"):
        harness.trace(Keeping(decay), BATCH)


def test_state_that_another_process_may_change_is_traced_as_it_was():
    """It is a known issue. Nothing shows that the memory is shared."""
    shared = mmap.mmap(-1, 1)
    model = Model(lambda model: 2000 * shared[0])
    first = harness.trace(model, BATCH)
    shared[0] = 1
    assert [node.op for node in first.nodes] != [x.op for x in harness.trace(model, BATCH).nodes]
