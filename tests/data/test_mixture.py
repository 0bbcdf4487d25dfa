import math
from collections import Counter
from fractions import Fraction

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

import samebits
from samebits import Arrays, Job, Mixture, Refused, Train, data, nn
from samebits.arithmetic import random
from samebits.arithmetic.tree import Span
from samebits.cli import plan
from samebits.spec import Spec

SIZES = {"a": 7, "b": 100, "c": 31, "d": 1000}
SOURCES = {name: Arrays(x=np.arange(n)[:, None] + n * 1e4) for name, n in SIZES.items()}
WEIGHTS = {"a": 0.1, "b": [(1, 0.7), (20, 0)], "c": [(10, 1 / 3)], "d": 0.2}


class Line(nn.Module):
    def __init__(self):
        self.line = nn.Linear(1, 1)

    def forward(self, batch):
        return nn.Loss(self.line(batch["x"]).square().mean(-1))


def job(weights=WEIGHTS, batch=6):
    mixture = Mixture(**{name: (SOURCES[name], weight) for name, weight in weights.items()})
    return Job(Line(), mixture, Train(30, batch, seed=3))


def drawn(job, first, last, spec=None):
    """The source and row at each position of these steps."""
    spec = Spec.decode((spec or job.spec).encode())
    rows = spec.order(job.data, Span(spec.rows(first).lo, spec.rows(last).hi))
    return [job.data.origin(row) for row in rows]


def nth(name, count, shared=()):
    epoch, place = divmod(count, SIZES[name])
    shuffle = "data" if name in shared else f"data {name}"
    return name, int(random.permute(3, shuffle, epoch, SIZES[name], [place])[0])


def require_no_gap_or_repeat(rows, shared=()):
    counts = Counter()
    for name, row in rows:
        assert (name, row) == nth(name, counts[name], shared)
        counts[name] += 1


def documented(weights, p, owed=None):
    names = sorted(weights)
    while len(names) > 1:
        left, right = names[: len(names) // 2], names[len(names) // 2 :]
        share = sum(Fraction(weights[n]) for n in left) / sum(Fraction(weights[n]) for n in names)
        own, both = (sum(owed[n] for n in part) if owed else 0 for part in (left, names))
        now, then = (
            min(max(math.floor(own + (at - both) * share + Fraction(1, 2)), 0), at)
            for at in (p, p + 1)
        )
        names, p = (left, now) if then > now else (right, p - now)
    return names[0], p


@pytest.mark.parametrize("carried", [False, True])
def test_the_order_is_the_documented_one(carried):
    phases = [
        (9, {"a": "0.1", "b": "0.7", "d": "0.2"}),
        (10, {"a": "0.1", "b": "0.7", "c": repr(1 / 3), "d": "0.2"}),
        (11, {"a": "0.1", "c": repr(1 / 3), "d": "0.2"}),
    ]
    names, owed = [], Counter()
    for steps, weights in phases:
        names += (own := [documented(weights, p, owed)[0] for p in range(6 * steps)])
        for name, weight in weights.items() if carried else ():
            due = len(own) * Fraction(weight) / sum(map(Fraction, weights.values()))
            owed[name] += Fraction(math.floor(due * 2**32), 2**32) - own.count(name)
    spec = replace(job().spec, carried_shares=carried)
    rows = drawn(job(), 1, 30, spec)
    assert [name for name, _ in rows] == names
    require_no_gap_or_repeat(rows)
    assert Counter(names[:50]) == {"a": 5, "b": 35, "d": 10}
    assert spec.epochs(job().data) == {n: names.count(n) / SIZES[n] for n in SIZES}


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("amended", [False, True])
def test_each_source_gets_its_share_of_weights_that_change_at_every_step(seed, amended):
    rng, batch = np.random.default_rng(seed), 1 + seed % 3
    weights = rng.integers(0, 3, (200, 4)) * [1, 4, 20, 9] + [0, 0, 0, 1]
    schedules = [list(enumerate(each, 1)) for each in weights.T.tolist()]

    def with_weights(given):
        mixture = Mixture(**{n: (SOURCES[n], x) for n, x in zip(SIZES, given, strict=True)})
        return Job(Line(), mixture, Train(200, batch, seed=3))

    scheduled = with_weights(schedules)
    rows = drawn(scheduled, 1, 200)
    if amended:
        spec = scheduled.spec
        for step in range(2, 40):
            spec = with_weights(weights[step - 1].tolist()).spec.after(spec, step - 1)
            assert drawn(scheduled, step, step, spec) == rows[(step - 1) * batch : step * batch]
    require_no_gap_or_repeat(rows)
    got = np.cumsum([[name == each for each in SIZES] for name, _ in rows], 0)[batch - 1 :: batch]
    due = np.cumsum(batch * weights / weights.sum(1, keepdims=True), 0)
    assert abs(got - due).max() < 2


def test_any_position_is_found_directly_and_holds_its_sources_row():
    mixed, far = job({"a": 1, "c": 2, "d": 0.5}), 10**15
    rows = mixed.spec.order(mixed.data, Span(far, far + 20))
    expected = [nth(*documented({"a": 1, "c": 2, "d": 0.5}, far + p)) for p in range(20)]
    assert list(map(mixed.data.origin, rows)) == expected
    assert mixed.data.read(rows)["x"][:, 0].tolist() == [SIZES[n] * 1e4 + r for n, r in expected]


@pytest.mark.parametrize("step", [0, 4, 9, 10, 19, 25])
def test_a_fork_with_the_same_mixture_keeps_the_spec(step):
    assert job().spec.after(job().spec, step) == job().spec


def test_a_fork_with_another_batch_keeps_the_order():
    steady = {"a": 0.13, "b": 0.7, "d": 0.2}
    parent, child = job(steady), job(steady, batch=4)
    assert drawn(child, 8, 13, child.spec.after(parent.spec, 7)) == drawn(parent, 8, 11)


def test_each_source_goes_on_where_it_was_through_any_forks():
    current = Job(Line(), SOURCES["b"], Train(30, 5, seed=3))
    spec, step = current.spec, 3
    rows = [("b", row) for _, row in drawn(current, 1, 3)]
    forks = [job(), job(batch=4), job({"d": 1, "a": 2}, 9), job({"d": 1, "a": 2}), job(batch=2)]
    for current, until in zip(forks, [11, 14, 17, 18, 30], strict=True):
        spec = current.spec.after(spec, step)
        rows += drawn(current, step + 1, until, spec)
        step = until
    require_no_gap_or_repeat(rows, shared="b")
    assert "b" not in dict(drawn(current, 20, 30, spec)) and "b" in dict(rows[-24:])


def test_sources_of_like_sizes_draw_other_row_numbers():
    sources = {name: (Arrays(x=np.zeros((n, 1))), 1) for name, n in [("a", 10_000), ("b", 9_900)]}
    rows = drawn(Job(Line(), Mixture(**sources), Train(100, 20)), 1, 100)
    a, b = ({row for name, row in rows if name == own} for own in "ab")
    assert len(a & b) < 150  # Chance gives 100.


def test_a_source_keeps_its_shuffle_alone_and_under_another_name():
    alone = Job(Line(), SOURCES["d"], Train(30, 5, seed=3))
    renamed = Job(Line(), Mixture(z=(SOURCES["d"], 1)), Train(30, 5, seed=3))
    second = alone.spec.after(job().spec, 5)
    third = renamed.spec.after(second, 9)
    later = drawn(alone, 6, 9, second) + drawn(renamed, 10, 30, third)
    require_no_gap_or_repeat(drawn(job(), 1, 5) + [("d", row) for _, row in later])


def test_only_the_unread_sources_of_an_earlier_mixture_get_their_own_shuffles():
    earlier = replace(job().spec, separate_shuffles=False)
    assert earlier.after(earlier, 5) == earlier
    fork = job().spec.forked_from(earlier, 5)
    again = job(batch=4).spec.forked_from(fork, 15)
    rows = drawn(job(), 1, 5, earlier) + drawn(job(), 6, 15, fork) + drawn(job(), 16, 30, again)
    require_no_gap_or_repeat(rows, shared="abd")
    assert "c" in dict(rows)


@pytest.mark.parametrize(
    ("weights", "cause"),
    [
        ({}, "at least one source"),
        ({"a": -1}, "data.sources.a.weight"),
        ({"a": math.nan}, "not a finite number"),
        ({"a": [(5, 1), (5, 2)]}, "steps rise"),
        ({"a": [(2, 1)]}, "weight 0 at step 1"),
        ({"a": [(1, 1), (9, 0)], "b": 0}, "weight 0 at step 9"),
    ],
)
def test_bad_weights_are_refused(weights, cause):
    with pytest.raises(Refused, match=cause):
        job(weights)


def test_sources_that_dont_mix_are_refused():
    with pytest.raises(Refused, match="must have the same"):
        Mixture(a=(SOURCES["a"], 1), b=({"y": [1.0]}, 1))
    with pytest.raises(Refused, match="same rows"):
        Mixture(a=(SOURCES["a"], 1), b=(SOURCES["a"], 1)).seal()
    with pytest.raises(Refused, match="out of its sources"):
        samebits.hold_out(job().data, 3)


CONFIG = """
model = {kind = "llama", dim = 16, layers = 1, heads = 2, ffn = 32, vocab = 256}
train = {steps = 12, batch = 4}
checkpoint = {every = 4, keep = 9}
eval = {every = 6, batches = 2}
[data]
seq = 8
held_out = 2
sources.web = {files = "web.npy", weight = [[1, 3], [7, 1]], held_out = 4}
sources.notes = {kind = "text", files = "notes.txt", weight = 1}
"""


@pytest.fixture
def config(tmp_path):
    np.save(tmp_path / "web.npy", np.arange(500) % 60)
    (tmp_path / "notes.txt").write_text("thequickbrownfoxjumpsoverthelazydog" * 3)
    (tmp_path / "job.toml").write_text(CONFIG)
    return tmp_path / "job.toml"


def test_the_held_out_set_takes_the_sources_in_turn(config):
    kept = samebits.job.load(config)[0].held_out
    assert (kept.read(np.arange(6))["inputs"][:, 0] > 60).tolist() == [1, 0, 1, 0, 0, 0]
    np.save(config.with_name("val.npy"), np.arange(100))
    table = {"seq": 8, "held_out": "val.npy", "sources": {"a": {"files": "web.npy", "weight": 1}}}
    assert list(map(len, data.from_table(table, config.parent, 256))) == [62, 12]
    table["sources"]["b"] = {"files": "*.npy", "weight": 1}
    with pytest.raises(Refused, match=r"In data\.sources\.b: The held-out file"):
        data.from_table(table, config.parent, 256)


def test_plan_shows_each_sources_epochs(config):
    assert samebits.plan(config, ranks=1).epochs == {"notes": 18 / 11, "web": 30 / 58}
    said = CliRunner().invoke(plan.command, [str(config), "--ranks", "1"]).stdout
    assert "1.64 of notes, 0.517 of web" in said


@pytest.mark.slow
def test_a_mixture_resumes_at_any_size_forks_and_replays(config, tmp_path):
    def steps(run):
        return [(record.digest, record.eval_loss) for record in samebits.committed_steps(run)]

    one, run, fork = (tmp_path / name for name in ("one", "run", "fork"))
    samebits.train_reference(config, one)
    samebits.train(config, run, ranks=4, tp=2, hosts=2, until=5)
    samebits.train(config, run, ranks=3)
    assert steps(run) == steps(one)
    changes = {"train.batch": 6, "data.sources.notes.weight": 2}
    with pytest.raises(Refused, match=r"data\.sources\.notes\.weight"):
        samebits.train(config, run, ranks=1, overrides=["data.sources.notes.weight=2"])
    samebits.fork(run, config, fork, step=4, overrides=changes)
    samebits.train(config, fork, ranks=2, overrides=changes)
    assert samebits.evaluate(fork, ranks=1).rows == 6
    moved = config.with_name("web.npy").rename(tmp_path / "moved.npy")
    assert samebits.replay(fork, ranks=1, overrides={"data.sources.web.files": str(moved)}).ok
