"""Real hosts whose scripts state one fingerprint for different rows."""

import sys

import pytest

import samebits
from tests.data.test_ranks_rows import Layers, Stated
from tests.frozen.callers_rows import digests

ROWS, BATCH = 100, 50  # Every second step reads row 3, which is in no sample.
RECIPES = {"tree": {}, "delay": {"gradients": "integer", "delay": 1}}


def job(recipe, *changed):
    train = samebits.Train(10**6, BATCH, leaf_rows=5, **RECIPES[recipe])
    return samebits.Job(Layers(), Stated(ROWS, changed), train, samebits.Optimizer(kind="muon"))


def join(run, hosts, *arguments):
    line = (
        "import sys; from tests.cluster.test_other_rows import *\n"
        f"try: samebits.join(job(*{arguments}), sys.argv[1], ranks=1, address='127.0.0.1', "
        f"min_hosts={hosts})\n"
        "except samebits.SamebitsError as error: print(error); sys.exit(error.exit_code)"
    )
    return run.adopt([sys.executable, "-u", "-c", line, run.url])


def stop(hosts):
    for host in hosts:
        host.terminate()
    for host in hosts:
        host.ends_with(75)


def require_the_references_steps(run, folder, recipe):
    samebits.train_reference(job(recipe), folder, until=max(run.state.step, 1))
    assert digests(folder).startswith(digests(run.url))


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_two_hosts_that_differ_are_refused_before_that_step(run, tmp_path, recipe):
    for host in [join(run, 2, recipe), join(run, 2, recipe, 3)]:
        assert "other rows for step" in host.ends_with(2)
    require_the_references_steps(run, tmp_path / "alone", recipe)


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_a_joiner_with_other_rows_is_left_out(run, tmp_path, recipe):
    hosts = [join(run, 2, recipe) for _ in range(2)]
    run.goes_on(2)
    hosts.append(join(run, 2, recipe, 3))
    run.wait(lambda: run.state.current.quarantined, "the joiner's quarantine")
    state = run.goes_on(2)
    (left_out,) = state.current.quarantined
    assert "other rows for step" in left_out.reason
    stop(hosts)
    require_the_references_steps(run, tmp_path / "alone", recipe)


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_equal_scripts_go_on_through_a_kill_and_a_join(run, tmp_path, recipe):
    lost, *hosts = (join(run, 2, recipe) for _ in range(3))
    state = run.goes_on(3)
    lost.kill()
    state = run.goes_on(2, after=state.generation)
    hosts.append(join(run, 2, recipe))
    run.goes_on(3, after=state.generation)
    stop(hosts)
    require_the_references_steps(run, tmp_path / "alone", recipe)
    assert all(each.row_hash for each in samebits.committed_steps(run.url))
