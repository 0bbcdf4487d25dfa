"""Pipeline stages on real hosts, through kills and resizes. `run.stop` checks every digest."""

import pytest

import samebits
from samebits.store.log.entries import Generation
from tests.cluster.real import CONFIG, agent_of, kill, ranks_of, reference_digest
from tests.jobs import samebits as command
from tests.processes import descendants

pytestmark = pytest.mark.slow

ADAMW = ("model.layers=3", "model.tied=true", "train.gradients=integer", "train.batch=6")
DELAYED = (*ADAMW, "train.delay=1", "optimizer.kind=muon", "train.precision=bf16")


def stages(run):
    """For each generation so far, how many hosts each stage had."""
    layouts = (generation.layout for generation in run.entries(Generation))
    return [[len(stage["hosts"]) for stage in layout["stages"]] for layout in layouts]


@pytest.mark.parametrize(
    ("overrides", "place"), [(ADAMW, "batch"), (DELAYED, "batch"), (DELAYED, "update")]
)
def test_a_rank_that_is_killed_in_a_stage_costs_no_bit(run, overrides, place):
    run.overrides = overrides
    run.train(3, 6, layout__stages=3)
    generation = run.goes_on(3).generation
    run.arm(place, "kill")
    run.caught(place)
    run.goes_on(3, after=generation)
    run.stop()
    assert stages(run) == [[1, 1, 1]] * 2


@pytest.mark.parametrize("overrides", [ADAMW, DELAYED], ids=["adamw", "delay"])
def test_stages_follow_unequal_hosts_that_come_and_go(run, overrides):
    run.overrides = overrides
    settings = {"layout__stages": 2, "layout__tp": 1}
    launcher = run.train(2, 2, **settings)
    state = run.goes_on(2)
    joiner = run.join(2, **settings)
    state = run.goes_on(3, after=state.generation)
    assert sorted(stages(run)[-1]) == [1, 2]
    assert {speed.stage for speed in samebits.status(run.url).speeds} == {0, 1}
    for hosts in 2, 1:  # One host can't have two stages, and goes on with the whole model.
        small = (agent_of(host.name) for host in state.current.hosts if host.ranks == 1)
        kill(next(small))
        state = run.goes_on(hosts, after=state.generation)
        assert stages(run)[-1] == ([1, 1] if hosts == 2 else [])
    launcher.wait()
    assert ranks_of(joiner.pid)
    run.stop()


def test_the_step_before_a_bad_row_is_logged_before_the_job_ends(run):
    run.overrides = DELAYED
    run.trap("bad rows in step 4").touch()
    assert "planted in batch" in run.train(3, 3, layout__stages=3).ends_with(1)
    assert run.state.step == 3


def test_survivors_keep_their_stages_and_joiners_go_to_their_zones(run):
    run.overrides, zones = DELAYED, {}

    def join(zone, hosts):
        prefix = "env", f"SAMEBITS_ZONE={zone}"
        zones[run.join(1, f"--min-hosts={hosts}", prefix=prefix, layout__stages=2).pid] = zone

    def by_stage(state):
        generation = state.current
        return [[generation.hosts[x].name for x in s["hosts"]] for s in generation.layout["stages"]]

    def zones_of(names):
        return "".join(
            zones[pid] for x in names for pid in zones if agent_of(x) in descendants(pid)
        )

    for zone in "abab":
        join(zone, 3)
    state = run.goes_on(4)
    first, second = by_stage(state)
    assert sorted(map(zones_of, (first, second))) == ["aa", "bb"]
    lost = state.current.leader
    kill(agent_of(lost))
    after_loss = run.goes_on(3, after=state.generation)
    survivors = [[name for name in names if name != lost] for names in (first, second)]
    assert by_stage(after_loss) == survivors
    zone = zones_of(max(survivors, key=len))[0]  # which needs a host less than the other does
    join(zone, 3)
    after_join = run.goes_on(4, after=after_loss.generation)
    assert 3 * zone in map(zones_of, by_stage(after_join))
    run.stop()


@pytest.mark.parametrize(
    ("settings", "problem"),
    [
        (["layout.stages=2"], 'needs train.gradients = "integer"'),
        ([*ADAMW, "layout.stages=3"], "needs at least 3 hosts"),
        ([*ADAMW, "layout.stages=99"], "can be cut into at most"),
    ],
)
def test_stages_that_cannot_be_are_refused_before_anything_is_written(tmp_path, settings, problem):
    sets = [f"--set={each}" for each in settings]
    done = command("train", CONFIG, "--run", tmp_path / "run", "--hosts=2", "--ranks=2", *sets)
    assert done.returncode == 2 and problem in done.stderr
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


def test_an_amendment_gives_a_run_stages_only_if_it_can_have_them(tmp_path):
    samebits.train(CONFIG, tmp_path, hosts=2, ranks=2, until=2, overrides=ADAMW)
    with pytest.raises(samebits.Refused, match="can be cut into at most"):
        samebits.amend(tmp_path, {"layout.stages": 99})
    samebits.amend(tmp_path, {"layout.stages": 2})
    traced = (*ADAMW, "trace.first=4")
    samebits.train(CONFIG, tmp_path, hosts=2, ranks=2, until=4, overrides=traced)
    hosts = samebits.trace(tmp_path)
    assert [host.stage for host in hosts] == [0, 1] and "stage wait" in hosts[0].seconds
    table = command("trace", tmp_path, "--out", tmp_path / "trace.json").stdout
    assert table.splitlines()[1].split()[:2] == ["host", "stage"]
    assert "2 stages" in command("status", tmp_path).stdout
    assert samebits.committed_steps(tmp_path)[-1].digest == reference_digest(4, ADAMW)
    assert samebits.replay(tmp_path, ranks=1).ok
