"""A fork goes on from the job in force at its step, and changes only what its user changes."""

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import Job, Optimizer, Refused, Train
from samebits.cli.fork import command
from samebits.data import Mixture, Zipf
from samebits.models.llama import Llama, LlamaConfig

pytestmark = pytest.mark.filterwarnings("ignore:The (fork keeps|learning rate)")

MODEL = '[model]\nkind = "llama"\ndim = 8\nlayers = 1\nheads = 2\nffn = 8\nvocab = 99\n'
RECIPE = "[train]\nsteps = 6\nbatch = 4\n[optimizer]\nlr = 2e-3\n"
SINGLE = '[data]\nseq = 8\nfiles = "a.npy"\n'
MIXED = "[data]\nseq = 8\n" + "".join(
    f'[data.sources.{name}]\nfiles = "{name}.npy"\nweight = 1\n' for name in "ab"
)
SOURCE_A = {"data.sources.a.files": "a.npy", "data.sources.a.weight": 1}
SOURCE_C = {"data.sources.c.files": "c.npy", "data.sources.c.weight": 3}
AMENDMENTS = {
    "rate": (SINGLE, {"optimizer.lr": 2e-4}),
    "batch and seed": (SINGLE, {"train.batch": 8, "train.seed": 5}),
    "schedule": (SINGLE, {"schedule.kind": "wsd", "schedule.decay": 3}),
    "skip": (SINGLE, {"train.skip": [5]}),
    "files": (SINGLE, {"data.files": "c.npy"}),
    "first mixture": (SINGLE, SOURCE_A | SOURCE_C),
    "weight": (MIXED, {"data.sources.b.weight": 3}),
    "source": (MIXED, SOURCE_C),
}


@pytest.fixture(autouse=True)
def files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for seed, name in enumerate("abcd"):
        np.save(f"{name}.npy", np.random.default_rng(seed).integers(0, 99, 2000, np.uint16))


def config(data=SINGLE, recipe=RECIPE, name="job.toml"):
    with open(name, "w") as file:
        file.write(MODEL + data + recipe)
    return name


def train(job, run, until=None):
    samebits.train_reference(job, run, until=until, overrides={"checkpoint.keep": 9})
    return [step.digest for step in samebits.committed_steps(run)]


def amended(job, keys):
    """The run is amended after step 1, and has saved step 3."""
    train(job, "run", until=1)
    samebits.amend("run", keys)
    train(job, "run", until=3)
    return job


def first_spec(run):
    return samebits.stored_job(run).spec


@pytest.mark.parametrize("has_config", [True, False])
@pytest.mark.parametrize("amendment", AMENDMENTS)
def test_a_fork_with_no_change_computes_its_parents_steps(amendment, has_config):
    data, keys = AMENDMENTS[amendment]
    amended(config(data), keys)
    job = "job.toml" if has_config else None
    _, changes = samebits.fork("run", job, "fork")
    assert changes == []
    assert train(job, "fork") == train(None, "run")[3:]
    assert samebits.replay("fork", job=job, plain=True).equal == 3


def script(lr=2e-3):
    data = Mixture(a=(Zipf(seq=8, vocab=99, seed=1), 1), b=(Zipf(seq=8, vocab=99, seed=2), 1))
    return Job(Llama(LlamaConfig(8, 1, 2, 8, 99)), data, Train(6, 4), Optimizer(lr=lr))


def test_so_does_the_fork_of_a_script():
    amended(script(), {"optimizer.lr": 2e-4, "train.batch": 8, "data.sources.b.weight": 3})
    assert samebits.fork("run", script(), "fork")[1] == []
    assert train(script(), "fork") == train(script(), "run")[3:]
    assert samebits.fork("run", script(lr=1e-5), "other", step=3)[1] == [
        "optimizer.lr: 0.0002 against 0.00001"
    ]
    with pytest.raises(Refused, match="came from a script"):
        samebits.fork("run", None, "third")


def test_and_a_fork_of_the_fork_with_the_same_config():
    job = amended(config(MIXED), {"optimizer.lr": 2e-4} | SOURCE_C)
    samebits.fork("run", job, "fork")
    train(job, "fork", until=4)
    samebits.fork("fork", job, "again")
    assert train(job, "again") == train(job, "run")[4:]


def test_an_amendment_counts_from_the_step_before_its_first():
    train(job := config(), "run", until=1)
    train(job, "run", until=2)
    samebits.amend("run", {"optimizer.lr": 2e-4})
    samebits.fork("run", job, "fork")
    samebits.fork("run", job, "earlier", step=1)
    assert [first_spec(run).optimizer.lr for run in ("fork", "earlier")] == [2e-4, 2e-3]


def test_the_user_changes_a_key_by_naming_it_or_by_a_new_value():
    job = amended(config(), {"optimizer.lr": 2e-4, "train.seed": 5})
    with pytest.warns(UserWarning, match=r"keeps the run's amendments of train\.seed\."):
        samebits.fork("run", job, "named", overrides={"optimizer.lr": 2e-3})
    samebits.fork("run", config(recipe=RECIPE.replace("2e-3", "1e-5")), "edited")
    samebits.fork("run", None, "bare", overrides={"train.steps": 9})
    specs = map(first_spec, ("named", "edited", "bare"))
    found = [(spec.optimizer.lr, spec.train.seed, spec.train.steps) for spec in specs]
    assert found == [(2e-3, 5, 6), (1e-5, 5, 6), (2e-4, 5, 9)]


def test_a_new_source_joins_the_amended_ones_and_other_data_replaces_them():
    amended(config(MIXED), SOURCE_C)
    more = config(MIXED + '[data.sources.d]\nfiles = "d.npy"\nweight = 1\n')
    samebits.fork("run", more, "more")
    assert [share.name for share in first_spec("more").mixture] == list("abcd")
    samebits.fork("run", config(SINGLE.replace("a.npy", "d.npy")), "other")
    assert not first_spec("other").mixture


def test_the_fork_refuses_a_config_that_it_never_had():
    job = amended(config(), {"optimizer.lr": 2e-4})
    samebits.fork("run", job, "fork")
    with pytest.raises(Refused, match=r"optimizer\.lr"):
        samebits.train_reference(job, "fork", overrides={"optimizer.lr": 1e-3})


@pytest.mark.parametrize("job", ["job.toml", None])
def test_superseding_again_changes_nothing(job):
    amended(config(), {"optimizer.lr": 2e-4})
    first = samebits.fork("run", job, "fork", supersede=True)
    assert samebits.fork("run", job, "fork", supersede=True) == first


def test_the_command_needs_no_config_unless_the_model_is_traced_again():
    amended(config(), {"optimizer.lr": 2e-4, "checkpoint.every": 1})
    with pytest.raises(Refused, match="config too"):
        samebits.fork("run", None, "fork", overrides={"train.precision": "bf16"})
    result = CliRunner().invoke(command, ["run", "--run", "fork", "--set", "train.steps=5"])
    assert result.output.endswith("To go on: samebits train --run fork\n")
    train(None, "fork")
    assert list(samebits.status("fork").checkpoints) == [3, 4, 5]
