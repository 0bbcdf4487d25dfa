"""What each command does with a feed's rows. No second call of its function could repeat them."""

import shutil

import msgspec
import numpy as np
import pytest
from blake3 import blake3

import samebits
from samebits import Damaged, Refused
from samebits.store.checkpoints.deletion import collect_garbage
from samebits.store.log.entries import Retired, Steps
from samebits.store.log.records import entry_name
from samebits.store.log.run_log import RunLog
from tests import feeds, jobs
from tests.feeds import history, unrepeatable
from tests.store.servers import minio, s3_url  # noqa: F401

KEEP = {"checkpoint.every": 2, "checkpoint.keep": 9}


def train(run, function=unrepeatable, until=None, steps=6):
    samebits.train_reference(feeds.job(function, steps), run, until=until, overrides=KEEP)
    return run


@pytest.fixture
def run(tmp_path):
    return train(tmp_path / "run")


def file_of(run, step):
    (path,) = run.glob(f"rows/*/*{history(run)[step - 1][1]}*")
    return path


def test_the_files_are_as_the_formats_page_says(run):
    previous = ""
    for step, (_, hash) in enumerate(history(run), 1):
        data = (run / f"rows/000000/{step:09d}-{hash}.msgpack").read_bytes()
        stored = msgspec.msgpack.decode(data)
        assert (blake3(data).hexdigest(), stored["step"]) == (hash, step)
        assert stored["previous"] == previous and stored["fields"].keys() == feeds.EXAMPLE.keys()
        inputs = np.array([row.tokens[:-1] for row in samebits.rows(run, step)], "<i4")
        assert stored["fields"]["inputs"] == inputs.tobytes()
        previous = hash
    assert RunLog.open(run).state.fed == (6, previous)


@pytest.mark.slow
@pytest.mark.parametrize("how", [{"plain": True}, {"ranks": 2, "tp": 2}, {"ranks": 2, "hosts": 2}])
def test_a_replay_needs_only_the_store(run, how):
    assert samebits.replay(run, **how).equal == 6
    assert samebits.replay(run, 3, 4, **how).equal == 2


def test_a_replay_checks_a_job_without_calling_its_function(run):
    assert samebits.replay(run, job=feeds.job(feeds.never), plain=True).equal == 6


@pytest.mark.slow
def test_a_replay_may_use_stages(tmp_path):
    samebits.train_reference(feeds.job(unrepeatable, gradients="integer"), tmp_path)
    assert samebits.replay(tmp_path, ranks=2, hosts=2, overrides={"layout.stages": 2}).equal == 6


@pytest.mark.slow
def test_rows_and_inspect_show_committed_steps_alone(tmp_path):
    run = train(tmp_path, until=3)
    assert [row.tokens[:3] for row in samebits.rows(run, 2)] == [(1, 2, 3)] * 8
    assert samebits.inspect(run, 3).logged
    for command in samebits.rows, samebits.inspect:
        with pytest.raises(Refused, match="Step 4 has no rows yet"):
            command(run, 4)


@pytest.mark.slow
def test_a_rewind_voids_rows_with_their_steps(run):
    before = history(run)
    samebits.rewind(run, 3)
    with pytest.raises(Refused, match="Step 6 has no rows yet"):
        samebits.rows(run, 6)
    samebits.train(feeds.job(unrepeatable), run, ranks=2)
    assert history(run)[:3] == before[:3] and not set(history(run)[3:]) & set(before)
    assert samebits.verify(run).ok and samebits.replay(run, plain=True).equal == 6


@pytest.mark.slow
def test_an_amendment_may_change_the_batch_but_not_the_data(tmp_path):
    job = feeds.job(unrepeatable, gradients="integer")
    samebits.train_reference(job, tmp_path, until=2)
    samebits.amend(tmp_path, {"train.batch": 4, "optimizer.lr": 1e-3}, step=4)
    head = samebits.verify(tmp_path).head
    for change, message in ({"layout.stages": 2}, "on one host"), ({"data.files": "a"}, "Fork"):
        with pytest.raises(Refused, match=message):
            samebits.amend(tmp_path, change, step=5)
    assert samebits.verify(tmp_path).head == head
    samebits.train(job, tmp_path, ranks=2)
    assert [len(samebits.rows(tmp_path, step)) for step in range(1, 7)] == [8, 8, 8, 4, 4, 4]
    assert samebits.verify(tmp_path).ok and samebits.replay(tmp_path, plain=True).equal == 6


def test_a_fork_replays_the_rows_that_its_parent_had_then(run, tmp_path):
    fork = tmp_path / "fork"
    samebits.fork(run, feeds.job(unrepeatable), fork, step=4)
    train(fork)
    samebits.rewind(run, 1)
    train(run)
    assert samebits.verify(fork).ok and samebits.replay(fork, 1, plain=True).equal == 6


def test_forks_go_from_arrays_to_a_feed_and_back(tmp_path):
    fed = feeds.job(unrepeatable)
    plain = samebits.Job(feeds.Policy(), feeds.EXAMPLE, fed.spec.train, fed.spec.optimizer)
    samebits.train_reference(plain, tmp_path / "0", until=2)
    for number, job in enumerate([fed, plain], 1):
        samebits.fork(tmp_path / str(number - 1), job, tmp_path / str(number))
        samebits.train_reference(job, tmp_path / str(number), until=2 + 2 * number)
    assert samebits.replay(tmp_path / "2", 1, data=feeds.EXAMPLE, plain=True).equal == 6


def test_a_backup_has_the_rows(tmp_path):
    run, copy = train(tmp_path / "run", until=3), tmp_path / "copy"
    samebits.backup(run, copy)
    path = file_of(train(run), 5)
    intact = path.read_bytes()
    path.write_bytes(intact[:-1])
    with pytest.warns(UserWarning, match="so the backup lacks it"):
        samebits.backup(run, copy)
    path.write_bytes(intact)
    samebits.backup(run, copy)
    shutil.rmtree(run)
    assert samebits.verify(copy).ok and samebits.replay(copy, plain=True).equal == 6


@pytest.mark.slow
def test_a_bucket_holds_rows_as_a_directory_does(s3_url, tmp_path):  # noqa: F811
    samebits.train(feeds.job(), s3_url, ranks=2, hosts=2)
    assert history(s3_url) == history(train(tmp_path / "alone", feeds.sampled))
    assert samebits.replay(s3_url, ranks=2).equal == 6
    samebits.backup(s3_url, tmp_path / "copy")
    assert samebits.verify(tmp_path / "copy").ok


def test_diff_says_that_the_rows_differ(run, tmp_path):
    shown = jobs.samebits("diff", run, train(tmp_path / "other", until=1)).stdout
    assert "differs is 1:" in shown and "Their feeds gave that step different rows." in shown


def test_prune_deletes_no_rows(run):
    samebits.prune(run, [2, 4])
    assert samebits.replay(run, 5, 6, plain=True).equal == 6


@pytest.mark.slow
@pytest.mark.parametrize("harm", ["missing", "damaged"])
def test_harmed_rows_are_named_and_never_replaced_by_others(run, harm):
    path, before = file_of(run, 3), history(run)
    if harm == "missing":
        path.unlink()
    else:
        path.write_bytes(path.read_bytes()[:-1] + b"\xff")
    message = f"rows of step 3, is {harm}"
    (problem,) = samebits.verify(run).problems
    assert message in problem
    with pytest.raises(Damaged, match=message):
        samebits.replay(run, 3, 4, ranks=2, hosts=2)
    assert samebits.replay(run, 5, 6, plain=True).equal == 2
    samebits.rewind(run, 3)
    with pytest.raises(Damaged, match=message):
        samebits.train(feeds.job(feeds.never), run, ranks=1)
    assert history(run) == before[:3]
    samebits.rewind(run, 2)
    assert samebits.verify(train(run)).ok


@pytest.mark.slow
def test_a_step_whose_record_was_lost_is_redone_with_its_own_rows(tmp_path):
    run = train(train(tmp_path, until=1), until=4)
    before = history(run)
    first = next(x for x in RunLog.open(run).history() if isinstance(x.entry, Steps))
    (run / entry_name(first.index)).write_bytes(b"{}")
    samebits.skip_damaged(run)
    samebits.prune(run, [1, 2])
    assert samebits.rewind(run, 3) == 0
    samebits.train(feeds.job(feeds.never), run, ranks=1, until=3)
    assert history(run) == before[:3]


@pytest.mark.parametrize("keeps_rows", [True, False])
def test_a_run_without_its_log_is_recovered(tmp_path, keeps_rows):
    run = train(tmp_path, until=4)
    for folder in ["log"] if keeps_rows else ["log", "rows"]:
        shutil.rmtree(run / folder)
    assert samebits.recover(run).step == 4
    found = samebits.verify(train(run))
    assert found.ok and ("rows of steps 1 to 4 were lost" in str(found.notes)) != keeps_rows
    assert samebits.replay(run, 1 if keeps_rows else 5, plain=True).equal == 2


@pytest.mark.parametrize("rewound", [3, 4])
def test_recover_keeps_only_the_records_whose_rows_led_to_its_checkpoint(tmp_path, rewound):
    run = train(tmp_path / "run", until=4, steps=8)
    shutil.copytree(run / "log", tmp_path / "log")
    samebits.rewind(run, rewound)
    newer = history(train(run, until=6, steps=8))
    tokens = [row.tokens for row in samebits.rows(run, 5)]
    shutil.rmtree(run / "log")
    shutil.copytree(tmp_path / "log", run / "log")
    with pytest.raises(Damaged, match="samebits recover"):
        train(run, steps=8)
    assert samebits.recover(run).step == 6
    assert history(run) == newer[:rewound]
    assert [row.tokens for row in samebits.rows(run, 5)] == tokens
    train(run, steps=8)
    assert samebits.verify(run).ok and samebits.replay(run, plain=True).result == "equal"


@pytest.mark.slow
def test_an_export_samples_as_the_run_does(run, tmp_path):
    samebits.export(run, tmp_path / "export")
    own, exported = (
        samebits.generate(source, [[1, 2]], max_tokens=3, logits=True, precision="fp32")[0].logits
        for source in (run, tmp_path / "export")
    )
    assert np.array_equal(own, exported)


def test_a_retired_checkpoint_goes_though_a_rewind_marks_it_before_its_sweep(tmp_path):
    log = RunLog.open(run := train(tmp_path, until=6, steps=9))
    first, retired = log.state.checkpoints[:2]
    log.append(Retired((retired,)))
    samebits.rewind(run, first.step)
    collect_garbage(log.store, log.state, [retired.folder])
    assert not (train(run, until=7, steps=9) / retired.folder).exists()


def test_a_run_can_be_backed_up_after_a_recovery_without_its_later_rows(tmp_path):
    run, older, newer = train(tmp_path / "run", until=2), tmp_path / "older", tmp_path / "newer"
    samebits.backup(run, older)
    train(run, until=4)
    for folder in "log", "rows":
        shutil.rmtree(run / folder)
        shutil.copytree(older / folder, run / folder)
    assert "rows of steps 3 to 4 were lost" in str(samebits.recover(run).changes)
    assert not samebits.recover(run).changes
    assert samebits.backup(train(run), newer).ok
    found = samebits.verify(newer)
    assert found.ok and "rows of steps 3 to 4 were lost" in str(found.notes)
    with pytest.raises(Damaged):
        samebits.replay(newer, 3, 4, plain=True)


def test_only_the_rows_that_were_given_up_may_be_missing(run):
    head, path = samebits.verify(run).head, file_of(run, 3)
    intact = path.read_bytes()
    path.write_bytes(intact[:-1])
    assert not samebits.verify(run).ok
    samebits.recover(run)
    assert samebits.verify(run, samebits.verify(run).head).ok
    assert "after the head hash was taken" in samebits.verify(run, head).problems[0]
    file_of(run, 5).unlink()
    (problem,) = samebits.verify(run).problems
    assert "rows of step 5" in problem
    path.write_bytes(intact)
    assert samebits.verify(run, head).problems == (problem,) and not samebits.verify(run).notes
    samebits.recover(run)
    path.unlink()
    (problem,) = samebits.verify(run).problems
    assert "rows of step 3" in problem


def test_a_head_vouches_for_the_rows_of_steps_that_were_not_yet_saved(run):
    head = next(x.hash for x in RunLog.open(run).history() if isinstance(x.entry, Steps))
    file_of(run, 1).unlink()
    samebits.recover(run)
    assert samebits.verify(run).ok and not samebits.verify(run, head).ok
    assert samebits.report(run, head=head).verification.problems


def test_rows_that_training_needs_or_makes_anew_are_not_given_up(run):
    file_of(run, 3).unlink()
    samebits.recover(run)
    samebits.rewind(run, 3)
    assert not samebits.verify(run).ok
    samebits.recover(run, 2)
    assert not samebits.verify(run).ok
    samebits.rewind(run, 2)
    file_of(train(run), 3).unlink()
    assert not samebits.verify(run).ok
