"""Outside things that some tests need. Without one a test skips, except in CI, where it fails."""

import importlib
import os
import shutil
import subprocess
import sys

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
