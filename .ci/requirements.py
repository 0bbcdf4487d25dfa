"""Prints all that pyproject.toml requires, with every extra, for pip to install by itself."""

import tomllib
from pathlib import Path

project = tomllib.loads(Path("pyproject.toml").read_text())["project"]
for requirements in (project["dependencies"], *project["optional-dependencies"].values()):
    for requirement in requirements:
        if not requirement.startswith("samebits["):
            print(requirement)
