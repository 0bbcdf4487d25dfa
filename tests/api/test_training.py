"""The main job through the API and the command line, on real processes."""

import json
import os
import pty
import re
import subprocess
import sys

import pytest

import samebits
from tests import jobs
from tests.jobs import SMALLER, TINY
from tests.store.writer import flip

SETS = [word for key, value in SMALLER.items() for word in ("--set", f"{key}={value}")]


def logged(run):
    return [json.loads(line) for line in jobs.samebits("log", run, "--json").stdout.splitlines()]


def bits(steps):
    return [
        [step[key] for key in ("step", "loss", "grad_norm", "tokens", "digest")] for step in steps
    ]


def test_every_public_name_exists():
    assert all(callable(getattr(samebits, name)) for name in samebits.__all__)


@pytest.mark.slow
@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_the_commands_take_turns_on_one_run_and_equal_the_reference(tmp_path, precision):
    common = [TINY, *SETS, "--set", f"train.precision={precision}"]
    assert jobs.samebits("reference", *common, "--run", tmp_path / "one").returncode == 0
    for command, *layout in [
        ("train", "--ranks", 4, "--tp", 2, "--until", 3),
        ("reference", "--until", 6),
        ("train", "--ranks", 3, "--hosts", 2, "--threads", 2),
    ]:
        done = jobs.samebits(command, *common, "--run", tmp_path / "a run", *layout)
        assert done.returncode == 0, done.stderr
    assert re.search(r"step 12/12  loss \S+  \S+ tokens/s  digest \w{8}  saved \d+", done.stdout)
    assert [step["step"] for step in logged(tmp_path / "a run")] == list(range(1, 13))
    assert bits(logged(tmp_path / "a run")) == bits(logged(tmp_path / "one"))
    assert jobs.samebits("verify", tmp_path / "a run").returncode == 0


@pytest.mark.slow
@pytest.mark.parametrize("function", [samebits.train, samebits.train_reference])
def test_callbacks_get_committed_steps_and_a_finished_run_stays_finished(tmp_path, function):
    seen = []

    def on_step(step):
        assert samebits.status(tmp_path).step >= step.step
        seen.append(step)

    options = {"overrides": {"checkpoint.every": 2}, "on_step": on_step}
    options |= {"ranks": 2} if function is samebits.train else {}
    job = jobs.small_job()
    assert function(job, tmp_path, until=5, **options).reason == "until"
    assert function(job, tmp_path, until=3, **options).step == 5
    for _ in range(2):
        outcome = function(job, tmp_path, **options)
        assert (outcome.step, outcome.saved, outcome.reason) == (12, 12, "finished")
    assert seen == samebits.committed_steps(tmp_path)
    names = sorted(path.name[:14] for path in (tmp_path / "checkpoints").iterdir())
    assert names == [f"step-{step:09}" for step in (5, 8, 10, 12)]


@pytest.mark.slow
@pytest.mark.parametrize("command", [["train", "--ranks=2"], ["reference"]], ids=" ".join)
def test_damaged_checkpoints_are_named_and_passed_over_until_none_is_left(tmp_path, command):
    def resume(until):
        sets = [*SETS, "--set=checkpoint.seconds=3600"]  # or a slow job saves by the clock too
        return jobs.samebits(*command, TINY, *sets, "--run", tmp_path, "--until", until)

    def damage(folders):
        for folder in folders:
            flip(min(folder.glob("*.shard")), 100)
        return [folder.name for folder in folders]

    samebits.train_reference(TINY, tmp_path, until=6, overrides=SMALLER | {"checkpoint.every": 2})
    names, done = damage(sorted((tmp_path / "checkpoints").iterdir())[1:]), resume(8)
    assert done.returncode == 0 and "step 3/8" in done.stdout, done.stderr
    assert names[0] in done.stdout and jobs.samebits("verify", tmp_path).returncode == 0
    kept = [f for f in sorted((tmp_path / "checkpoints").iterdir()) if f.name not in names]
    assert all((tmp_path / "checkpoints" / name / "manifest.json").exists() for name in names)
    assert [int(folder.name.split("-")[1]) for folder in kept] == [2, 8]
    names, done = damage(kept), resume(10)
    assert done.returncode == 3 and "No whole checkpoint is left" in done.stderr
    assert len(names) == 2 and all(name in done.stderr for name in names)


@pytest.mark.slow
@pytest.mark.parametrize("command", ["train", "reference"])
@pytest.mark.parametrize(
    ("setting", "message"),
    [
        ("train.seed=1", "train.seed: 0 against 1"),
        ("data.held_out=4", "data.held_out: none against 4"),
        ("train.sed=1", "Unknown config key train.sed. Did you mean seed?"),
        ("train.lr=1", "Unknown config key train.lr. Did you mean optimizer.lr?"),
        ("model.vocab=100", "vocab"),
    ],
)
def test_a_refusal_is_one_message_and_changes_nothing(tmp_path, command, setting, message):
    samebits.train_reference(jobs.small_job(), tmp_path, until=2)
    before = samebits.status(tmp_path).head
    done = jobs.samebits(command, TINY, *SETS, "--set", setting, "--run", tmp_path)
    assert (done.returncode, done.stderr.count("\n")) == (2, 1)
    assert message in done.stderr
    assert samebits.status(tmp_path).head == before


@pytest.mark.parametrize(
    ("layout", "message"),
    [
        ({"tp": 3, "ranks": 3}, "Degrees that work: 1, 2, 4"),
        ({"tp": 2, "ranks": 3}, "3 ranks"),
        ({"hosts": 3, "ranks": 2}, "at least 3 ranks"),
        ({"ranks": 0}, "from 1 up"),
        ({"threads": 0}, "layout.threads"),
    ],
)
def test_a_layout_that_cannot_work_is_refused(tmp_path, layout, message):
    with pytest.raises(samebits.Refused, match=message):
        samebits.train(jobs.small_job(), tmp_path, **layout)


def test_train_takes_a_job_and_never_changes_its_spec(tmp_path):
    with pytest.raises(samebits.Refused, match="path or a Job"):
        samebits.train(samebits.nn.Linear(2, 2), tmp_path)
    with pytest.raises(samebits.Refused, match="spec is fixed, so train can't"):
        samebits.train(jobs.small_job(), tmp_path, overrides="train.seed=1")


def test_init_writes_a_config_that_trains_and_never_overwrites(tmp_path):
    assert jobs.samebits("init", cwd=tmp_path).returncode == 0
    assert samebits.train(tmp_path / "samebits.toml", tmp_path / "run", ranks=2, until=1).step == 1
    (tmp_path / "samebits.toml").write_text("mine")
    assert "File exists" in jobs.samebits("init", cwd=tmp_path).stderr
    assert (tmp_path / "samebits.toml").read_text() == "mine"


def test_a_terminal_gets_a_bar(tmp_path):
    ours, theirs = pty.openpty()
    command = [
        sys.executable,
        "-m",
        "samebits",
        "train",
        TINY,
        *SETS,
        "--ranks=2",
        "--run",
        tmp_path,
    ]
    env = os.environ | {"TERM": "xterm", "COLUMNS": "120"}
    with (
        subprocess.Popen(command, stdout=theirs, env=env) as process,
        open(ours, "rb", 0) as screen,
    ):
        os.close(theirs)
        shown = b""
        while b"Finished" not in shown:
            shown += screen.read(4096)
    assert process.returncode == 0
    assert "━".encode() in shown and b"tokens/s" in shown and b"step 3/12" not in shown
