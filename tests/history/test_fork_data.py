"""A fork counts the rows used of each dataset, and holds out nothing that was trained on."""

import shutil

import numpy as np
import pytest
from click.testing import CliRunner

import samebits
from samebits import Refused
from samebits.cli import main
from samebits.models.llama import Llama, LlamaConfig
from samebits.spec import Spec
from samebits.store.log.run_log import RunLog

A, B = 'files = "a.npy"', 'files = "b.npy"'
BOTH = "sources = {a = {files = 'a.npy', weight = 1}, b = {files = 'b.npy', weight = 1}}"


class Line:
    """A run, and forks of its last fork. Each token is its own place in a.npy and b.npy."""

    def __init__(self, folder):
        self.folder, self.runs, self.steps = folder, [], 0
        np.save(folder / "a.npy", np.arange(161, dtype=np.uint16))
        np.save(folder / "b.npy", np.arange(200, 361, dtype=np.uint16))

    def config(self, data, seq=4):
        path = self.folder / "job.toml"
        path.write_text(
            'model = {kind = "llama", vocab = 384, dim = 16, ffn = 32, layers = 1, heads = 2}\n'
            f"train = {{steps = {self.steps + 1}, batch = 10}}\nschedule.kind = 'constant'\n"
            f"[data]\nseq = {seq}\n{data}\n"
        )
        return path

    def step(self, data, seq=4, **options):
        """One more step on `data`. Returns the first tokens of its rows."""
        config, run = self.config(data, seq), self.folder / f"run{len(self.runs)}"
        if self.runs:
            samebits.fork(self.runs[-1], config, run, **options)
        samebits.train_reference(config, run)
        self.runs.append(run)
        self.steps += 1
        spec, rows = Spec.decode(RunLog.open(run).spec()), samebits.stored_job(run).data
        return rows.read(spec.order(rows, spec.rows(self.steps)))["inputs"][:, 0].tolist()


@pytest.fixture
def line(tmp_path):
    return Line(tmp_path)


@pytest.mark.parametrize(
    "stages", [(A, B, A, B, BOTH, BOTH, A, B), (BOTH, A, A, BOTH, B, B, B, A), (B, A) * 4]
)
def test_each_row_comes_once_whatever_the_order_of_the_datasets(line, stages):
    rows = [row for data in stages for row in line.step(data)]
    assert sorted(rows) == [*range(0, 160, 4), *range(200, 360, 4)]


@pytest.mark.parametrize(
    ("data", "seq"), [('files = ["a.npy", "b.npy"]', 4), (A, 8), (f"{A}\nheld_out = 2", 4)]
)
def test_a_new_shuffle_of_trained_files_must_be_asked_for(line, data, seq):
    line.step(f"{A}\nheld_out = 4")
    with pytest.raises(Refused, match=r"a\.npy.*rows would repeat"):
        line.step(data, seq)
    run = line.folder / "run1"
    assert not run.exists()
    words = ["fork", line.runs[0], line.config(data, seq), "--run", run, "--reshuffle"]
    assert CliRunner().invoke(main, list(map(str, words))).exit_code == 0


@pytest.mark.parametrize(
    ("data", "seq"),
    [
        (f"{A}\nheld_out = 5", 4),
        (f"{A}\nheld_out = 4", 8),
        (f'{B}\nheld_out = "a.npy"', 4),
        (f"{B}\n[held_out.old]\n{A}", 8),
    ],
)
def test_what_an_ancestor_trained_on_is_never_held_out(line, data, seq):
    line.step(f"{A}\nheld_out = 4")
    line.step('kind = "zipf"')
    with pytest.raises(Refused, match="has trained on"):
        line.step(data, seq, reshuffle=True)


@pytest.mark.parametrize("kind", ["files", "arrays"])
def test_a_script_is_held_to_the_same_rules(line, kind):
    def job(held_out):
        data = samebits.Tokens(line.folder / "a.npy", seq=4, vocab=384)
        data = data.read(np.arange(40)) if kind == "arrays" else data
        training, kept = samebits.hold_out(data, held_out)
        model = Llama(LlamaConfig(vocab=384, dim=16, ffn=32, layers=1, heads=2))
        return samebits.Job(model, training, samebits.Train(2, 4), held_out=kept)

    parent, fork = line.folder / "parent", line.folder / "fork"
    samebits.train_reference(job(4), parent, until=1)
    with pytest.raises(Refused, match="Hold out at most 4"):
        samebits.fork(parent, job(5), fork, reshuffle=True)
    with pytest.raises(Refused, match="rows would repeat"):
        samebits.fork(parent, job(3), fork)
    assert samebits.fork(parent, job(4), fork)[1] == []


@pytest.mark.parametrize(
    ("data", "seq", "cause"),
    [
        ('files = "copy.npy"', 8, "rows would repeat"),
        ('files = "copy.npy"\nheld_out = 5', 4, "Hold out at most 4"),
        (f'{B}\nheld_out = "copy.npy"', 8, "Hold out other data"),
    ],
)
def test_a_copy_under_another_name_is_the_same_data(line, data, seq, cause):
    first = line.step(f"{A}\nheld_out = 4")
    shutil.copy(line.folder / "a.npy", line.folder / "copy.npy")
    with pytest.raises(Refused, match=cause):
        line.step(data, seq)
    assert not set(first) & set(line.step('files = "copy.npy"\nheld_out = 4'))


def appended(tokens):
    return np.append(tokens, np.arange(100, 0, -1, dtype=tokens.dtype))


@pytest.mark.parametrize(
    ("change", "data", "seq", "cause"),
    [
        (np.copy, 'files = "moved.npy"', 8, "rows would repeat"),
        (np.copy, 'files = ["b.npy", "moved.npy"]', 4, "rows would repeat"),
        (np.copy, 'files = "moved.npy"\nheld_out = 5', 4, "Hold out at most 4"),
        (np.copy, f'{B}\nheld_out = "moved.npy"', 8, "Hold out other data"),
        (appended, 'files = "moved.npy"', 4, "rows would repeat"),
        (lambda a: np.where(a == 80, 0, a), 'files = "moved.npy"', 4, "rows would repeat"),
        (lambda a: a[9:], 'files = "moved.npy"', 4, "rows would repeat"),
        (lambda a: a[:120], 'files = "moved.npy"\nheld_out = 4', 4, "Hold out at most 0"),
    ],
)
@pytest.mark.parametrize("forks_between", [0, 1])
def test_a_file_is_known_after_it_has_moved(line, change, data, seq, cause, forks_between):
    line.step(f"{A}\nheld_out = 4")
    np.save(line.folder / "moved.npy", change(np.load(line.folder / "a.npy")))
    (line.folder / "a.npy").unlink()
    for _ in range(forks_between):
        line.step('kind = "zipf"')
    with pytest.raises(Refused, match=cause):
        line.step(data, seq)


def test_data_that_has_only_moved_goes_on_and_other_data_is_new(line):
    rows = line.step(f"{A}\nheld_out = 4")
    (line.folder / "a.npy").rename(line.folder / "moved.npy")
    rows += line.step('files = "moved.npy"\nheld_out = 4') + line.step(B)
    assert len(set(rows)) == 30


def test_files_that_end_in_the_same_padding_are_other_data(line):
    for name in "a.npy", "b.npy":
        np.save(
            line.folder / name, np.pad(np.load(line.folder / name), (0, 500), constant_values=7)
        )
    line.step(A)
    line.step(B)


def test_an_amendment_knows_a_moved_file_that_an_earlier_one_brought(line):
    config, run = line.config(A), line.folder / "run"
    samebits.train_reference(config, run, until=1, overrides={"train.steps": 3})
    samebits.amend(run, {"data.files": str(line.folder / "b.npy")})
    samebits.train_reference(None, run, until=2)
    moved = (line.folder / "b.npy").rename(line.folder / "moved.npy")
    with pytest.raises(Refused, match="Hold out at most 0"):
        samebits.amend(run, {"data.files": str(moved), "data.held_out": 2})


def test_moved_text_is_known(line):
    (line.folder / "a.txt").write_text(" ".join(map(str, range(200))))
    line.step('kind = "text"\nfiles = "a.txt"')
    (line.folder / "a.txt").rename(line.folder / "moved.txt")
    with pytest.raises(Refused, match="rows would repeat"):
        line.step('kind = "text"\nfiles = "moved.txt"', 8)


def test_a_run_that_recorded_no_samples_is_compared_with_its_files(line, monkeypatch):
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr("samebits.api.training.with_samples", lambda job, memo: job.sources)
        line.step(A)
    shutil.copy(line.folder / "a.npy", line.folder / "copy.npy")
    with pytest.raises(Refused, match="rows would repeat"):
        line.step('files = "copy.npy"', 8)
