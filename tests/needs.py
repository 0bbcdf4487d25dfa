"""Outside things that some tests need. Without one a test skips, except in CI, where it fails."""

import importlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


def missing(reason):
    if os.environ.get("CI"):
        pytest.fail(f"{reason}, and nothing may be skipped in CI", pytrace=False)
    pytest.skip(reason, allow_module_level=True)


def module(name):
    try:
        return importlib.import_module(name)
    except ImportError:
        return missing(f"{name} is not installed")


def program(name):
    return shutil.which(name) or missing(f"{name} is not on PATH")


def package_index():
    ask = [sys.executable, "-m", "pip", "index", "versions", "meson-python", "--retries=1"]
    if subprocess.run(ask, capture_output=True, check=False).returncode:
        missing("pip can't reach a package index")


def commit(name):
    """A commit of this repository's history, as a tar archive."""
    ask = [program("git"), "archive", name]
    done = subprocess.run(ask, cwd=Path(__file__).parents[1], capture_output=True, check=False)
    return missing(f"the git history has no commit {name}") if done.returncode else done.stdout
