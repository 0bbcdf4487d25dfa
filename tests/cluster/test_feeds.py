"""A fed run on real processes, under kills, pauses, resizes and a wrong core."""

import json
import signal
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import pytest

import samebits
from samebits.store import open_store
from samebits.store.fed_rows import list_files
from tests import feeds
from tests.cluster.real import agent_of, kill, ranks_of, session
from tests.processes import alive, wait_for

pytestmark = pytest.mark.slow

SETTINGS = {"checkpoint.every": 5, "checkpoint.keep": 2}
RECIPES = {
    "tree": {},
    "integer": {"gradients": "integer"},
    "delay": {"gradients": "integer", "delay": 1, "optimizer": {"kind": "muon"}},
}
STEPS = 1_000_000
BAD_CORE = (
    "import sys; from tests import feeds; from tests.training.spot_checks import bad_core;"
    "bad_core.plant_in_last_rank('backward', 1); feeds.main(*sys.argv[1:])"
)
WAITS_IN_STEP_5 = (
    "import sys, time; from tests import feeds; sampled = feeds.sampled;"
    "feeds.sampled = lambda m, step, n: time.sleep(1e6) if step == 5 else sampled(m, step, n);"
    "feeds.main(*sys.argv[1:])"
)


def start(run, command, function, recipe=None, settings=None, program=None, machine="", **options):
    train = json.dumps({"steps": STEPS} | (recipe or {}))
    options = json.dumps(options | {"overrides": SETTINGS | (settings or {})})
    python = ["env", "OPENBLAS_NUM_THREADS=1", f"NODE_NAME={machine}", sys.executable, "-u"]
    arguments = command, run.url, function, str(run.trap("feed")), train, options
    return run.adopt([*python, *(program or ["-m", "tests.feeds"]), *arguments])


def join(run, function, **options):
    return start(run, "join", function, ranks=1, address="127.0.0.1", **options)


def stop(run):
    running = [launcher for launcher in run.launchers if launcher.poll() is None]
    for launcher in running:
        launcher.terminate()
    for launcher in running:
        assert "Traceback" not in launcher.ends_with(75)
    assert samebits.verify(run.url).ok
    assert samebits.replay(run.url, ranks=1).equal == run.state.step


def require_one_history(run):
    """Every record of a step has the same rows and digest, and some step has several records."""
    records, found = feeds.every_record(run.url), defaultdict(set)
    for record in records:
        found[record.step].add((record.digest, record.fed))
    assert [step for step in found if len(found[step]) > 1] == []
    assert len(records) > len(found)


def require_the_references_history(run, folder, **recipe):
    samebits.train_reference(feeds.job(steps=STEPS, **recipe), folder, until=run.state.step)
    assert feeds.history(run.url) == feeds.history(folder)


@pytest.mark.parametrize(
    ("function", "recipe"),
    [("unrepeatable", "tree"), ("unrepeatable", "integer"), ("sampled", "delay")],
)
def test_kills_and_resizes_change_no_committed_row(run, tmp_path, function, recipe):
    launcher = start(run, "train", function, RECIPES[recipe], ranks=4, hosts=4)
    hosts = 4
    for victim in "feeder", "rank", "feeder's host", "leader", "everything":
        state = run.goes_on(hosts)
        run.arm("feed")
        run.caught("feed")
        host = agent_of(state.current.hosts[-1].name)
        (feeder,) = ranks_of(host)  # It waits for the rows.
        victims = {
            "feeder": [feeder],
            "rank": ranks_of(launcher.pid)[:1],
            "feeder's host": [host],
            "leader": [agent_of(state.current.leader)],
            "everything": session(launcher.pid),
        }
        kill(*victims[victim])
        if victim == "feeder's host":
            wait_for(lambda feeder=feeder: not alive(feeder), "the feeder's end")
        run.release("feed")
        if victim == "everything":
            launcher.ends_with(-signal.SIGKILL)
            start(run, "train", function, RECIPES[recipe], ranks=2, tp=2)
        hosts -= victim not in ("feeder", "rank")
        run.goes_on(hosts, after=state.generation)
    stop(run)
    assert "ank 3" in run.causes[1] and "SIGKILL" in run.causes[1]
    assert "left out" not in run.causes[1]
    if function == "sampled":
        require_the_references_history(run, tmp_path / "alone", **RECIPES[recipe])
    else:
        require_one_history(run)


def test_survivors_get_a_layout_in_which_one_holds_the_whole_model(run):
    for ranks in 1, 3:
        options = {"ranks": ranks, "tp": 2, "address": "127.0.0.1"}
        lost = start(run, "join", "sampled", settings={"cluster.min_hosts": 2}, **options)
    run.goes_on(2)
    start(run, "join", "sampled", settings={"cluster.min_hosts": 2}, **options | {"ranks": 2})
    generation = run.goes_on(3).generation
    kill(*session(lost.pid))
    lost.ends_with(-signal.SIGKILL)
    run.goes_on(2, after=generation)
    stop(run)


def test_a_leader_that_wakes_after_its_successor_commits_none_of_its_rows(run):
    quick = {"cluster.timeout": 3}
    join(run, "unrepeatable", settings=quick)
    generation = run.goes_on(1).generation
    run.arm("feed")
    run.caught("feed")
    leader = agent_of(run.state.current.leader)
    kill(leader, number=signal.SIGSTOP)
    run.release("feed")  # Its rank goes on, and stores rows for steps that the successor takes too.

    def ahead():
        names = (name.rpartition("/")[2] for name in list_files(open_store(run.url)))
        return [name for name in names if int(name[:9]) > run.state.step]

    stale = run.wait(ahead, "rows that the leader hasn't committed")  # A sweep deletes them later.
    join(run, "unrepeatable", settings=quick)
    generation = run.goes_on(1, after=generation).generation
    kill(leader, number=signal.SIGCONT)
    run.goes_on(2, after=generation)
    stop(run)
    history = feeds.history(run.url)
    assert len(history) >= int(min(stale)[:9])
    assert not any(fed in name for _, fed in history for name in stale)
    assert len({(x.step, x.fed) for x in feeds.every_record(run.url)}) == run.state.step


def test_a_function_that_hangs_is_called_again_in_a_new_process(run, tmp_path):
    options = {"settings": {"cluster.watchdog": 8}, "ranks": 2, "hosts": 2}
    launcher = start(run, "train", "sampled", **options)
    generation = run.goes_on(2).generation
    run.arm("feed")
    run.caught("feed")
    said = launcher.ends_with(1)
    assert "raise cluster.watchdog" in said.splitlines()[-1]
    assert run.state.generation >= generation + 2
    start(run, "train", "sampled", **options)
    run.goes_on(after=max(generation, run.state.generation))
    stop(run)
    require_the_references_history(run, tmp_path / "alone")


def test_another_script_is_asked_while_the_callers_callback_hangs(run, tmp_path):
    settings = {"cluster.watchdog": 8, "checkpoint.every": 1000}
    launchers = [join(run, "sampled", settings=settings, min_hosts=2) for _ in range(2)]
    run.wait(lambda: run.state.step, "a step, which has no checkpoint")
    state = run.state
    agent = agent_of(state.current.hosts[-1].name)
    (caller,) = (each.pid for each in launchers if agent in session(each.pid))
    hang = run.trap("feed").with_suffix(f".callback-{caller}")
    hang.touch()
    run.wait(lambda: run.state.generation > state.generation, "another caller")
    run.wait(lambda: run.state.step > run.state.saved, "its first step")
    assert "held up the feed's function" in run.causes[-1]
    assert run.state.current.checkpoint.interim  # as protocol.md says
    hang.unlink()
    stop(run)
    require_the_references_history(run, tmp_path / "alone")
    assert len(feeds.every_record(run.url)) == run.state.step


def test_a_stop_in_the_function_saves_in_full_if_the_chain_has_lost_a_file(run):
    """With `eval.every` at 1, each step gets an increment of its own."""
    program = "-c", WAITS_IN_STEP_5
    settings = {"checkpoint.every": STEPS, "checkpoint.sums": True, "eval.every": 1}
    launcher = start(run, "train", "sampled", RECIPES["integer"], settings, program, ranks=1)
    run.wait(lambda: run.state.saved == 4, "the increment of step 4")
    min(Path(run.url, run.state.full_checkpoints[-1].folder).glob("*.shard")).unlink()
    launcher.terminate()
    launcher.ends_with(75)
    assert samebits.verify(run.url).checkpoints == (4,)


def test_a_host_whose_function_once_failed_ends_with_75_when_it_is_left_alone(run):
    failing = join(run, "sampled")
    run.goes_on(1)
    other = join(run, "sampled")
    state = run.goes_on(2)
    if agent_of(state.current.hosts[-1].name) in session(other.pid):
        failing, other = other, failing
    run.trap("feed").with_suffix(f".fail-{failing.pid}").touch()
    run.goes_on(2, after=state.generation)
    run.goes_on(2)  # past the step that failed
    other.terminate()
    other.ends_with(75)
    assert "Run the script again" in failing.ends_with(75).splitlines()[-1]


def test_a_call_counts_though_another_host_with_the_function_leaves(run):
    launchers = [join(run, "sampled", settings={"checkpoint.every": 1}) for _ in range(2)]
    run.goes_on(2)
    run.arm("feed")
    caller = run.caught("feed")
    (other,) = (each for each in launchers if each.pid != caller)
    done = int(max(list_files(open_store(run.url))).rpartition("/")[2][:9])
    run.wait(lambda: run.state.saved == done, "the step before")
    other.terminate()
    with pytest.raises(subprocess.TimeoutExpired):  # It stays for the step.
        other.wait(2)
    run.release("feed")
    other.ends_with(75)
    assert run.goes_on(1).current.checkpoint.step > done
    stop(run)


def test_a_stop_signal_to_only_the_calling_rank_waits_for_no_watchdog(run, tmp_path):
    """Each step is saved, so the rank has no last save that would end its generation."""
    join(run, "sampled", settings={"checkpoint.every": 1, "cluster.timeout": 5})
    state = run.goes_on(1)
    run.arm("feed")
    run.caught("feed")
    kill(*ranks_of(agent_of(run.state.current.leader)), number=signal.SIGTERM)
    run.release("feed")
    run.goes_on(1, after=state.generation)
    stop(run)
    require_the_references_history(run, tmp_path / "alone")


def test_a_host_without_the_function_trains_while_another_has_it(run, tmp_path):
    script = join(run, "sampled")
    run.goes_on(1)
    bare = join(run, "")
    run.goes_on(2)
    script.terminate()
    script.ends_with(75)
    assert "Start one with the run's script" in bare.ends_with(75)
    join(run, "sampled")
    run.goes_on(1)
    stop(run)
    require_the_references_history(run, tmp_path / "alone")


def test_a_void_takes_the_rows_that_were_sampled_from_wrong_weights(run, tmp_path):
    often = {"cluster.spot_checks": 1}
    for machine in "", "second", "third":  # The bad host has the first, which then can't recheck.
        join(run, "sampled", settings=often, machine=machine, min_hosts=3)
    run.goes_on(3)
    join(run, "sampled", settings=often, program=["-c", BAD_CORE])
    (fault,) = run.wait(lambda: run.state.checks.faults, "a wrong result")
    run.goes_on(3, after=fault.ended)
    stop(run)
    require_the_references_history(run, tmp_path / "alone")
