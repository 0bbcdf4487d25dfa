"""An output at an address that can't take it is refused before any work."""

from itertools import product

import pytest
from click.testing import CliRunner

import samebits
from samebits.cli import main

CALLS = {
    "export run {}": lambda to: samebits.export("run", to),
    "prepare ../text.txt --out {}/a.npy": lambda to: samebits.prepare("../text.txt", f"{to}/a.npy"),
    "report run --out {}/a.html": lambda to: samebits.report("run", f"{to}/a.html"),
    "trace run --out {}/a.json": lambda to: samebits.trace("run", f"{to}/a.json"),
    "train job.toml --run run --tensorboard {}": lambda to: samebits.TensorBoard(to),
    "join job.toml --run run --tensorboard {}": lambda to: samebits.TensorBoard(to),
    "init {}/job.toml": lambda to: samebits.init(f"{to}/job.toml"),
}


CASES = [
    *product(CALLS, ["az://box/out", "gs://bucket/out"]),
    *product([line for line in CALLS if "job.toml" in line], ["s3://bucket/out"]),
]


@pytest.mark.parametrize(("line", "address"), CASES)
def test_an_address_never_becomes_a_folder(line, address, tmp_path, monkeypatch):
    (tmp_path / "text.txt").write_text("some text")
    (here := tmp_path / "here").mkdir()
    monkeypatch.chdir(here)
    result = CliRunner().invoke(main, line.format(address).split())
    assert result.exit_code == 2 and f"Can't use {address}" in result.output
    with pytest.raises(samebits.Refused, match=f"Can't use {address}"):
        CALLS[line](address)
    assert not list(here.iterdir())
