"""The examples, and the code in the docs, run as a user would run them."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import samebits
from samebits import config
from samebits.cli import COMMANDS
from tests import jobs, needs
from tests.jobs import ROOT
from tests.models import folders

PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").rglob("*.md"))]
NOTES = sorted((ROOT / "src").rglob("*.md"))


def blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", page.read_text(), re.DOTALL | re.MULTILINE)


def run(folder, *command):
    (folder / "examples").symlink_to(ROOT / "examples")
    env = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout[-2000:] + done.stderr
    return done.stdout


@pytest.mark.slow
@pytest.mark.parametrize("page", [p for p in PAGES if blocks(p, "python")], ids=lambda p: p.name)
def test_a_pages_python_runs(tmp_path, page):
    script = "\n".join(blocks(page, "python"))
    for name in sorted(set(re.findall(r"HuggingFaceTB/[\w-]+", script))):
        folders.stand_in(tmp_path / name)
    if "import torch" in script:
        needs.module("torch")
    (tmp_path / "page.py").write_text(script)
    run(tmp_path, sys.executable, "page.py")


@pytest.mark.slow
@pytest.mark.parametrize("name", ["experts", "hybrid", "metrics"])
def test_a_guides_example_runs(tmp_path, name):
    run(tmp_path, sys.executable, f"examples/{name}.py")


@pytest.mark.slow
def test_the_tours_commands_run(tmp_path):
    commands = blocks(ROOT / "docs" / "guides" / "tour.md", "sh")
    shown = run(tmp_path, "bash", "-euc", "\n".join(commands))
    assert "Finished at step 300" in shown


def leads_somewhere(page, path, anchor):
    target = page.parent / path if path else page
    if not anchor or not target.exists():
        return target.exists()
    headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.MULTILINE)
    return anchor in [re.sub(r"[^\w -]", "", text).replace(" ", "-") for text in headings]


@pytest.mark.parametrize(
    "page",
    [*PAGES, *NOTES, ROOT / "CHANGELOG.md", ROOT / "journal" / "README.md"],
    ids=lambda page: page.name,
)
def test_a_pages_links_lead_somewhere(page):
    prose = re.sub(r"```.*?```|`[^`\n]*`", "", page.read_text(), flags=re.DOTALL)
    links = re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose)
    assert [link for link in links if not leads_somewhere(page, *link)] == []


def test_the_reference_pages_have_every_key_command_and_public_name():
    folder = ROOT / "docs" / "reference"
    page = "".join((folder / f"{n}.md").read_text() for n in ("config", "commands", "python-api"))
    sections = [config.Train, config.Optimizer, config.Schedule, config.Checkpoints]
    sections += [config.LayoutWishes, config.Cluster, config.Evaluation]
    words = [f"`{key}`" for section in sections for key in section.__struct_fields__]
    words += [f"`{name}" for name in (*COMMANDS, *samebits.__all__)]
    assert [word for word in words if word not in page] == []


@pytest.mark.slow
def test_the_classifier_learns(tmp_path):
    shown = run(tmp_path, sys.executable, "examples/classifier.py", "run")
    assert float(shown.split()[-1]) < 0.05
    assert jobs.samebits("verify", tmp_path / "run").returncode == 0
    script = ROOT / "examples" / "classifier.py"
    assert jobs.samebits("replay", tmp_path / "run", "--to", 5, "--script", script).returncode == 0


@pytest.mark.slow
def test_the_changed_block_learns_its_sentence(tmp_path):
    shown = run(tmp_path, sys.executable, "examples/changed_block.py", "run")
    assert shown.startswith("The same bits, on any number")


@pytest.mark.slow
@pytest.mark.starts_first
def test_dpo_starts_from_no_margin_and_learns_to_prefer_brief_answers(tmp_path):
    folders.stand_in(base := tmp_path / "HuggingFaceTB/SmolLM2-135M-Instruct")
    lines = run(tmp_path, sys.executable, "examples/dpo.py", "run", "brief").splitlines()
    assert lines[0].endswith("margin 0.0")
    ask = "user:\nWhat is the capital of Spain?<|endoftext|>assistant:\n"
    pairs = [(ask, "It is Madrid."), (ask, "The capital of Spain is Madrid.")]
    before, after = (
        [each.log_likelihood for each in samebits.score(model, pairs)]
        for model in (base, tmp_path / "brief")
    )
    assert after[0] > before[0] and after[0] - after[1] > before[0] - before[1] + 1
