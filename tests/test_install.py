"""A manylinux wheel and a git URL each install, with no extras, and train away from the clone."""

import os
import shutil
import subprocess
import sys

import pytest

import samebits
from tests import jobs, needs

SETS = [f"--set={key}={value}" for key, value in jobs.SMALLER.items()]


def run(*command, cwd, status=0, **variables):
    env = {key: value for key, value in os.environ.items() if key != "PYTHONPATH"} | variables
    done = subprocess.run(command, cwd=cwd, env=env, capture_output=True, text=True, check=False)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr


def repository(folder):
    """The files that a commit would hold, as a new repository."""
    git = needs.program("git")
    if not (jobs.ROOT / ".git").exists():
        needs.missing("this is not a git checkout")
    listed = run(git, "ls-files", "-z", "--cached", "--others", "--exclude-standard", cwd=jobs.ROOT)
    for name in listed.split("\0"):
        if (jobs.ROOT / name).is_file():
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(jobs.ROOT / name, folder / name)
    author = "-c", "user.name=test", "-c", "user.email=test@example.invalid"
    for command in (["init"], ["add", "."], [*author, "commit", "--no-gpg-sign", "-m", "All"]):
        run(git, *command, cwd=folder)
    return folder


@pytest.mark.slow
@pytest.mark.starts_first
@pytest.mark.parametrize("way", ["wheel", "git"])
def test_an_installed_copy_trains_and_names_the_extras_that_it_lacks(tmp_path, way):
    needs.package_index()
    source, home = repository(tmp_path / "source"), tmp_path / "my env"
    run(sys.executable, "-m", "venv", home, cwd=tmp_path)
    pip, command = (home / "bin" / "python", "-m", "pip"), home / "bin" / "samebits"
    if way == "wheel":
        run(needs.program("make"), "wheel", f"PYTHON={sys.executable}", cwd=source)
        (package,) = source.glob("dist/samebits-*-abi3-manylinux*.whl")
        no_compiler = {"PATH": str(home / "bin")}
        run(
            *pip, "install", "--no-compile", "--only-binary=:all:", package, cwd=home, **no_compiler
        )
        demo = shutil.copytree(source / "examples", home / "examples") / "demo.py"
        shutil.rmtree(source)
        assert "steps have the same bits" in run(pip[0], demo, cwd=home, **no_compiler)
    else:
        run(*pip, "install", "--no-compile", f"git+{source.as_uri()}", cwd=tmp_path)
        shutil.rmtree(source)

    run(command, "init", "job.toml", cwd=home)
    train = command, "train", "job.toml", *SETS, "--run=run", "--threads=1"
    run(*train, "--ranks=4", "--tp=2", "--until=6", cwd=home)
    run(*train, "--ranks=3", cwd=home)
    run(command, "report", "run", cwd=home)
    samebits.train_reference(home / "job.toml", tmp_path / "one", overrides=jobs.SMALLER)
    ours, reference = (samebits.committed_steps(at) for at in (home / "run", tmp_path / "one"))
    assert [step.digest for step in ours] == [step.digest for step in reference]

    assert "samebits[tensorboard]" in run(*train, "--tensorboard=board", cwd=home, status=2)
    assert "samebits[hf]" in run(command, "generate", "some/model", "Hi", cwd=home, status=2)
