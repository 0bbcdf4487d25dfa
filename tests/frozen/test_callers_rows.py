"""Runs whose data was read with the script's threads keep their bits. If it fails, fix the code."""

import shutil

import pytest
from threadpoolctl import threadpool_limits

import samebits
from tests.frozen.callers_rows import DATA, SAVED, STORED, digests, job, masked


@pytest.fixture(autouse=True)
def two_threads():
    with threadpool_limits(2, "blas"):
        yield


def wanted(name):
    return (STORED / f"{name}.txt").read_text()


@pytest.mark.parametrize("stored", [False, True])
@pytest.mark.parametrize("name", DATA)
def test_it_resumes_in_the_reference(tmp_path, name, stored):
    run = shutil.copytree(STORED / name, tmp_path / "run")
    samebits.train_reference(samebits.stored_job(run, DATA[name]()) if stored else job(name), run)
    assert digests(run) == wanted(name)


@pytest.mark.parametrize("name", sorted(DATA.keys() - {"forked"}))
def test_it_replays(name):
    for keys in {"job": job(name)}, {"data": DATA[name]()}:
        replayed = samebits.replay(STORED / name, plain=True, **keys)
        assert (replayed.ok, replayed.equal) == (True, SAVED)


def test_a_fork_has_its_parents_steps():
    assert wanted("stated").endswith(wanted("forked"))


@pytest.mark.slow
def test_ranks_go_on_with_what_ranks_began(tmp_path):
    samebits.train(job("ranks"), run := shutil.copytree(STORED / "ranks", tmp_path / "r"), ranks=2)
    assert digests(run) == wanted("ranks")


def test_ranks_go_on_with_the_rows_of_the_scripts_threads(tmp_path):
    run = shutil.copytree(STORED / "stated", tmp_path / "run")
    samebits.train(job("stated"), run, ranks=1)
    assert digests(run) == wanted("stated")


@pytest.mark.slow
@pytest.mark.parametrize("name", ["hashed", "stated"])
def test_a_new_run_has_one_thread_in_the_reference_and_in_ranks(tmp_path, name):
    for until in 1, 2:
        samebits.train_reference(job(name), tmp_path, until=until)
    samebits.train(job(name), tmp_path, ranks=1)
    assert digests(tmp_path) == wanted("ranks")


def test_new_data_with_masked_values_is_refused():
    class Items:
        def __len__(self):
            return 8

        def __getitem__(self, index):
            return {name: values[index] for name, values in masked().items()}

    for data in masked(), Items():
        with pytest.raises(samebits.Refused, match="has masked values"):
            samebits.data.as_dataset(data).seal()
