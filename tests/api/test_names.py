"""The public names: typed, listed once for type checkers and once for lazy imports."""

import ast
import importlib
import subprocess
import sys
from pathlib import Path

import pytest

import samebits
from tests import needs


def test_type_checkers_see_exactly_the_public_names():
    stub = ast.parse(Path(samebits.__file__).with_suffix(".pyi").read_text())
    homes = {
        name.asname: line.module
        for line in stub.body
        if isinstance(line, ast.ImportFrom)
        for name in line.names
    }
    assert sorted(homes) == sorted(dir(samebits))
    for name, home in homes.items():
        assert getattr(samebits, name) is getattr(importlib.import_module(home), name)


def test_importing_samebits_loads_nothing_else():
    script = "import sys, samebits; print([name for name in sys.modules if 'samebits' in name])"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "['samebits']\n"


@pytest.mark.slow
def test_a_type_checker_finds_a_wrong_argument_and_a_wrong_name(tmp_path):
    needs.module("mypy")
    (tmp_path / "mine.py").write_text(
        "import samebits\n"
        "step: int = samebits.train('job.toml', 'run', ranks=2).step\n"
        "samebits.train('job.toml', 'run', ranks='two')\n"
        "samebits.trian\n"
    )
    check = [sys.executable, "-m", "mypy", "mine.py"]
    said = subprocess.run(check, cwd=tmp_path, capture_output=True, text=True, check=False).stdout
    errors = [line.split(":")[1] for line in said.splitlines() if ": error:" in line]
    assert errors == ["3", "4"], said
