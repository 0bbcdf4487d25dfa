"""Any sequence of commands leaves a run with the bits of a chain of forks, or is refused cleanly.

To see one sequence, run its test with -s.
"""

import random
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

import samebits
from samebits import Job, Mixture, Optimizer, Refused, Schedule, Train
from tests import needs
from tests.frozen.amended_runs import points
from tests.history.test_amend import bits
from tests.history.test_amend_checks import Scaled

STEPS, COMMANDS = 14, 14
CONFIG = """
model = {kind = "llama", vocab = 32, dim = 8, ffn = 8, layers = 1, heads = 2, dropout = 0.1}
schedule.kind = "constant"
eval.every = 3
data = {seq = 4, held_out = 2}
"""
FIRST = {
    "train.steps": STEPS,
    "train.batch": 5,
    "optimizer.lr": 1e-3,
    "data.sources.a.weight": 1,
    "data.sources.b.weight": 2,
}
pytestmark = pytest.mark.filterwarnings("ignore:The learning rate")


class Killed(BaseException):
    pass


class Configured:
    """A built-in model, whose token files can move."""

    sources, uses_rows = "abc", False

    def __init__(self):
        self.folder = Path("data-0")
        self.folder.mkdir()
        for seed, name in enumerate(self.sources):
            tokens = np.random.default_rng(seed).integers(32, size=120, dtype=np.uint8)
            np.save(self.folder / name, tokens)
        Path("job.toml").write_text(CONFIG)

    def paths(self, keys):
        used = [name for name in self.sources if f"data.sources.{name}.weight" in keys]
        return {f"data.sources.{name}.files": f"{self.folder}/{name}.npy" for name in used}

    def job(self, keys):
        return {"job": "job.toml", "overrides": keys | self.paths(keys)}


class Scripted:
    sources = "ab"

    def __init__(self, model, uses_rows=False):
        self.model, self.uses_rows = model, uses_rows

    def paths(self, keys):
        return {}

    def job(self, keys):
        halves = ({name: x[at::2] for name, x in points().items()} for at in range(2))
        weights = (keys[f"data.sources.{name}.weight"] for name in self.sources)
        data = Mixture(**dict(zip(self.sources, zip(halves, weights, strict=True), strict=True)))
        train = Train(**{key[6:]: keys[key] for key in keys if key.startswith("train.")})
        model, start = self.model()
        recipe = Optimizer(lr=keys["optimizer.lr"]), Schedule("constant")
        return {"job": Job(model, data, train, *recipe, weights=start)}


def imported(reduction):
    torch = needs.module("torch")

    class Module(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(4, 4)

        def forward(self, x, label):
            return torch.nn.functional.cross_entropy(self.layer(x), label, reduction=reduction)

    torch.manual_seed(0)
    return samebits.from_torch(Module())


KINDS = {
    "built-in": Configured,
    "own": lambda: Scripted(lambda: (Scaled(lambda rows: 1), None)),
    "own, scaled by its rows": lambda: Scripted(
        lambda: (Scaled(lambda rows: 1 / rows), None), True
    ),
    "imported": lambda: Scripted(lambda: imported("mean")),
    "imported, summed": lambda: Scripted(lambda: imported("sum"), True),
}


class History:
    """`links` has the last step before each set of keys, as the guide says that it should."""

    def __init__(self, kind, seed):
        self.kind, self.random = kind, random.Random(seed)
        self.links, self.moves = [(0, FIRST)], 0
        self.resume(until=2)

    @property
    def step(self):
        return samebits.status("run").step

    def resume(self, until=None):
        """With any config that the run has had, or with none."""
        keys = self.random.choice(self.links)[1]
        arguments = self.kind.job(keys)
        if self.kind.paths(keys) and len(self.links) > 1 and self.random.random() < 0.5:
            arguments = {"job": None, "overrides": self.kind.paths(self.links[-1][1])}
        elif self.moves:  # Only the last config names every source.
            arguments = self.kind.job(self.links[-1][1])
        if self.random.random() < 0.1:
            samebits.train(run="run", until=until, ranks=2, threads=1, **arguments)
        else:
            samebits.train_reference(run="run", until=until, **arguments)

    def train(self):
        self.resume(until=self.step + self.random.randint(1, 3))

    def kill(self):
        """Its steps are committed, and its generation neither saves nor ends."""
        until, arguments = self.step + self.random.randint(1, 3), self.kind.job(self.links[-1][1])
        with (
            suppress(Killed),
            patch("samebits.api.reference_generation.write_shards", side_effect=Killed),
        ):
            samebits.train_reference(run="run", until=until, **arguments)

    def rewind(self):
        samebits.rewind("run", self.random.randint(0, self.step))

    def move(self):
        if isinstance(self.kind, Configured):
            self.moves += 1
            self.kind.folder = self.kind.folder.rename(f"data-{self.moves}")

    def amend(self, withdraw=False):
        draw, committed = self.random, self.step
        step = draw.choice([None, None, committed + draw.randint(0, 3)])
        after = committed if step is None else step - 1
        first, *amended = self.links
        kept = [first, *(link for link in amended if link[0] < after or not withdraw)]
        change = {} if withdraw and draw.random() < 0.6 else self._change(after)
        keys = kept[-1][1] | change
        if self.kind.paths(keys).keys() - self.kind.paths(kept[-1][1]).keys():
            change |= self.kind.paths(keys)
        before = set(Path("run").rglob("*"))
        try:
            entry = samebits.amend("run", change, step=step, withdraw=withdraw)
        except Refused as refusal:
            print(f"  refused: {refusal}")
            assert set(Path("run").rglob("*")) == before
            in_time = max(committed, kept[-1][0]) <= after < STEPS
            changes = self._changes(kept[-1][1], keys, after) or (not change and kept != self.links)
            assert not (in_time and changes)
            return
        print(f"  {entry.describe()}")
        assert after >= max(committed, kept[-1][0])
        self.links = [*kept, (after, keys)]

    def _changes(self, old, new, after):
        """Whether the keys differ, and in no way that the guide has refused."""
        ramp = new.get("train.ramp", [[0, 0]])
        resized = any(old.get(key) != new.get(key) for key in ("train.batch", "train.ramp"))
        late = set(new.get("train.skip", ())) - set(old.get("train.skip", ())) & {after}
        invalid = late or ramp[0][1] > new["train.batch"] or (resized and self.kind.uses_rows)
        return not invalid and {"train.seed": 0} | old != {"train.seed": 0} | new

    def withdraw(self):
        self.amend(withdraw=True)

    def _change(self, after):
        draw = self.random
        choices = [
            {"optimizer.lr": draw.choice([1e-3, 1e-2])},
            {"train.batch": draw.choice([2, 5, 7])},
            {"train.seed": draw.randrange(3)},
            {"train.skip": [after + draw.randint(0, 3)]},
            {"train.ramp": [[after + 2, 2]]},
            *(
                {f"data.sources.{name}.weight": draw.choice([1, 2, 5])}
                for name in self.kind.sources
            ),
        ]
        return draw.choice(choices) | draw.choice([{}, *choices])

    def as_forks(self):
        """Keys that no step had are no link of the chain."""
        links, steps, parent = dict(self.links), [], None
        for (after, keys), last in zip(links.items(), [*links, STEPS][1:], strict=True):
            run = f"fork-{after}"
            if after == STEPS:
                break
            if parent:
                samebits.fork(parent, run=run, **self.kind.job(keys))
            samebits.train_reference(run=run, until=last, **self.kind.job(keys))
            steps, parent = steps + bits(run), run
        return steps


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "seed"),
    [(kind, seed) for kind in KINDS for seed in range(16 if kind == "built-in" else 3)],
)
def test_a_sequence_of_commands(kind, seed, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    history = History(KINDS[kind](), f"{kind} {seed}")
    commands = ["amend"] * 4 + ["train"] * 2 + ["withdraw", "kill", "kill", "rewind", "move"]
    for name in history.random.choices(commands, k=COMMANDS):
        print(f"At step {history.step}: {name}")
        getattr(history, name)()
    history.resume()
    assert bits("run") == history.as_forks()
    arguments = history.kind.job(last := history.links[-1][1])
    if paths := history.kind.paths(last):
        arguments = {"overrides": paths}
    else:
        arguments = {"data": arguments["job"].data}
    assert samebits.replay("run", plain=True, **arguments).equal == STEPS
    assert samebits.verify("run").ok
