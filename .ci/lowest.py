"""Prints pip constraints that hold what users install to the lowest versions in pyproject.toml."""

import re
import tomllib
from pathlib import Path

project = tomllib.loads(Path("pyproject.toml").read_text())["project"]
extras = (project["optional-dependencies"][name] for name in ("s3", "hf", "tensorboard"))
for requirements in (project["dependencies"], *extras):
    for requirement in requirements:
        name, version = re.match(r"([\w.-]+)>=([\w.]+)", requirement).groups()
        print(f"{name}=={version}")
