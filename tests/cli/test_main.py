"""Input that a command can't use gives a message and exit code 2, and never a traceback."""

import pytest
from click.testing import CliRunner

from samebits.cli import COMMANDS, main
from tests.audit.runs import make_run

TOO_LONG = "a" * 300


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = make_run(tmp_path_factory.mktemp("cli")).parent
    (folder / "words.txt").write_text("some words")
    return folder


def test_the_help_lists_every_command():
    listed = CliRunner().invoke(main, ["--help"]).output.partition("Commands:\n")[2]
    assert tuple(line.split()[0] for line in listed.splitlines()) == COMMANDS


@pytest.mark.parametrize(
    ("words", "message"),
    [
        (f"prepare {TOO_LONG} --out tokens2.npy", "File name too long"),
        (f"prepare words.txt --out {TOO_LONG}.npy", "File name too long"),
        (f"export run {TOO_LONG}", "File name too long"),
        (f"report run --out {TOO_LONG}.html", "File name too long"),
        ("eval ~no-such-user", "There is no folder"),
        ("prepare words.txt --out tokens2.npy --tokenizer ~no-such-user", "There is no folder"),
        ("replay run --ranks 100000", "a machine takes from 1 to 4096"),
        ("eval run --ranks 100000", "a machine takes from 1 to 4096"),
        ("train job.toml --run run --ranks 100000", "a machine takes from 1 to 4096"),
        ("replay run --set data=1", "Name a key in a section"),
        ("replay run --set seed=1", "Name a key in a section"),
    ],
    ids=lambda value: value[:40],
)
def test_bad_input_is_refused(folder, monkeypatch, words, message):
    monkeypatch.chdir(folder)
    result = CliRunner().invoke(main, words.split())
    assert result.exit_code == 2, result.exception
    assert message in result.output
