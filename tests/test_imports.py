"""A process that unpickles a job may import any module first, so no order may meet a cycle."""

import subprocess
import sys
from pathlib import Path

import pytest

import samebits

SOURCE = Path(samebits.__file__).parent
PACKAGES = sorted(str(path.parent.relative_to(SOURCE)) for path in SOURCE.rglob("__init__.py"))
EACH_FIRST = """
import importlib, importlib.util, os, sys
import numpy
if ".pytorch." in " ".join(sys.argv) and importlib.util.find_spec("torch"):
    import torch  # once, since it takes seconds
for name in sys.argv[1:]:
    if not os.fork():
        try:
            importlib.import_module(name)
        except ModuleNotFoundError as error:  # Only an extra may be missing.
            if error.name.startswith("samebits"):
                raise
        os._exit(0)
    if os.wait()[1]:
        sys.exit(name)
"""


@pytest.mark.slow
@pytest.mark.parametrize("package", PACKAGES)
def test_each_module_can_be_imported_first(package):
    paths = (path for path in sorted((SOURCE / package).glob("*.py")) if path.stem[0] != "_")
    names = [".".join(path.relative_to(SOURCE.parent).with_suffix("").parts) for path in paths]
    done = subprocess.run([sys.executable, "-c", EACH_FIRST, *names], capture_output=True)
    assert done.returncode == 0, done.stderr.decode()
