"""Outside things that some tests need. Without one a test skips, except in CI, where it fails."""

import importlib
import os
import shutil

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
