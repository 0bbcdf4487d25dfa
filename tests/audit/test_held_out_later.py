"""Held-out files that a restart brings are none that the run has trained on, or will."""

import gzip
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import samebits
from samebits import Refused
from samebits import job as jobs
from samebits.data.corpus import samples_of
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.frozen.callers_rows import Line
from tests.history.test_held_out_apart import TINY, files, tokens  # noqa: F401
from tests.history.test_held_out_apart import job as job_on


def configure(data):
    model = ", ".join(f"{key} = {value!r}" for key, value in TINY.items())
    Path("job.toml").write_text(
        f"model = {{{model}}}\ntrain = {{steps = 6, batch = 2}}\ndata = {{seq = 8, {data}}}\n"
    )


def train(until, overrides=(), job="job.toml"):
    return samebits.train_reference(job, "run", until=until, overrides=overrides).step


@pytest.mark.parametrize("job", ["job.toml", None])
@pytest.mark.parametrize("name", ["a.txt", "copy.txt"])
def test_text_that_was_trained_on_is_refused(name, job):
    shutil.copy("a.txt", "copy.txt")
    configure('kind = "text", files = "a.txt"')
    train(2)
    with pytest.raises(Refused, match=r"a\.txt"):
        train(3, {"data.held_out": name}, job)
    assert train(3, {"data.held_out": "c.txt"}, job) == 3


def test_text_that_an_amendment_has_replaced_is_refused():
    configure('kind = "text", files = "a.txt"')
    train(2)
    samebits.amend("run", {"data.files": "b.txt"})
    with pytest.raises(Refused, match=r"has trained on .*a\.txt"):
        train(3, {"data.files": "b.txt", "data.held_out": "a.txt"})


def test_a_copy_of_a_source_that_begins_later_is_refused_until_that_is_replaced():
    shutil.copy("b.npy", "copy.npy")
    configure(
        'sources.p = {files = "a.npy", weight = 1}, '
        'sources.q = {files = "b.npy", weight = [[1, 0], [4, 1]]}'
    )
    train(2)
    with pytest.raises(Refused, match=r"b\.npy is among the training files of later"):
        train(3, {"data.held_out": "copy.npy"})
    samebits.amend("run", keys := {"data.sources.q.files": "c.npy"})
    assert train(3, keys | {"data.held_out": "copy.npy"}) == 3


@pytest.mark.parametrize("key", ["held_out.x.files", "data.held_out"])
def test_an_amendment_to_a_copy_of_what_a_restart_held_out_is_refused(key):
    shutil.copy("c.npy", "copy.npy")
    configure('files = "a.npy"')
    train(2)
    train(3, {key: "c.npy"})
    with pytest.raises(Refused, match="is a copy of it"):
        samebits.amend("run", {"data.files": "copy.npy"})
    samebits.amend("run", {"data.files": "b.npy"})


def test_the_text_of_a_compressed_file_is_known_if_its_own_bytes_were_sampled():
    packed = Path("a.txt.gz").absolute()
    packed.write_bytes(gzip.compress(Path("a.txt").read_bytes()))
    of_text, both = (samples_of([str(packed)], retyped)[str(packed)] for retyped in (False, True))
    configure('kind = "text", files = ["a.txt.gz", "c.txt"]')
    old = jobs.load("job.toml")[0]
    spec, samples = old.spec.encode(), {str(packed): both[len(of_text) :]}
    RunLog(open_store("run")).start(spec, replace(old.sources, samples=samples))
    train(2)
    keys = {"data.files": "b.txt", "data.held_out": "a.txt"}
    with pytest.raises(Refused, match=r"has trained on .*a\.txt\.gz"):
        samebits.fork("run", "job.toml", "fork", overrides=keys)


def test_a_fork_keeps_held_out_rows_that_cover_a_whole_file_of_text():
    configure('kind = "text", files = ["a.txt", "b.txt"], held_out = 60')
    train(2)
    assert samebits.fork("run", "job.toml", "fork")[0].step == 2


def test_a_run_of_the_first_release_goes_on_with_held_out_rows_that_it_also_trains_on():
    whole = tokens("a.npy")
    kept = samebits.hold_out(whole, 4)[1]
    RunLog(open_store("run")).start(job_on(whole).seal().encode())
    with pytest.raises(Refused, match="would be trained on"):
        job_on(whole, held_out=kept)
    assert train(2, job=samebits.stored_job("run", whole, held_out=kept)) == 2


def arrays(seed):
    x = np.random.default_rng(seed).normal(size=(10, 2))
    return samebits.Arrays(x=x, y=x[:, :1])


def line(data, held_out=None):
    return samebits.Job(Line(), data, samebits.Train(8, 4), held_out=held_out)


@pytest.mark.parametrize(
    "part",
    [
        lambda old: samebits.hold_out(old, 3)[1],
        lambda old: samebits.Mixture(old=(old, 1), other=(arrays(2), 1)),
    ],
)
def test_array_rows_that_a_parent_trained_on_are_refused(part):
    trained, kept = samebits.hold_out(arrays(0), 2)
    train(2, job=line(trained))
    leaky = line(arrays(1), part(arrays(0)))
    with pytest.raises(Refused, match="has trained on"):
        samebits.fork("run", leaky, "fork")
    samebits.fork("run", line(arrays(1), kept), "fork")
    with pytest.raises(Refused, match="has trained on"):
        samebits.train_reference(leaky, "fork")
