"""An heir that misses the committed hash opens a dispute, which finds out who was wrong."""

import signal

import pytest

from samebits.store.log.entries import Redone, Rewound
from tests.cluster.real import Run, reference_digest
from tests.fleet.real import signal_all

pytestmark = pytest.mark.slow
LARGE = 4096  # values, in each of two shards


@pytest.fixture
def hosts(run, monkeypatch):
    """The last is not the leader, and owns a shard that is too large to be moved for balance."""

    def adopt(command):
        ours = {"tests.cluster.hooked": "tests.fleet.hooked_owner"}
        return Run.adopt(run, [ours.get(word, word) for word in command])

    monkeypatch.setattr(run, "adopt", adopt)
    settings = {"checkpoint__every": 10**6, "checkpoint__seconds": 10**6}
    found = [run.join(1, prefix=("env", f"NODE_NAME=m{x}"), **settings) for x in range(5)]
    run.works_on(found)
    run.takes_steps(2)

    def follower_with_one():
        """The first host may begin alone, and then hands its shards over one commit at a time."""
        state = run.state
        update = f"update {state.step} of {LARGE} values"
        owners = [x for x in found if run.trap(f"{update}.{x.pid}").exists()]
        followers = [x for x in owners if run.name_of(x) != state.current.leader]
        return len(owners) == 2 and followers[0]

    victim = run.wait(follower_with_one, "two owners of large shards")
    return [*(host for host in found if host is not victim), victim]


def disputes(run):
    return [each.disputed for each in run.entries(Redone) if each.disputed]


def trains_on_after_a_dispute(run):
    run.wait(lambda: disputes(run), "a dispute")
    step = disputes(run)[0].step
    assert len(disputes(run)[0].doubted) == 1 and not run.state.damaged
    run.wait(lambda: run.state.step > step + 3 and not run.state.rechecks.dispute, "later steps")
    last = run.records[-1]
    assert last.digest == reference_digest(last.step, run.overrides)


def test_a_wrong_owner_that_has_gone_has_its_steps_voided(run, hosts):
    run.wait(lambda: run.state.checks.passed, "a sweep")  # Before one, sound hosts only stop.
    run.trap(f"wrong update.{hosts[-1].pid}").touch()
    run.takes_steps(2)
    signal_all(signal.SIGKILL, hosts[-1])
    trains_on_after_a_dispute(run)
    assert any(each.fault for each in run.entries(Rewound))


def test_a_wrong_heir_voids_no_sound_step(run, hosts):
    for host in hosts[:-1]:
        run.trap(f"wrong rebuild.{host.pid}").touch()
    signal_all(signal.SIGKILL, hosts[-1])
    run.wait(lambda: disputes(run), "a dispute")
    for host in hosts[:-1]:
        run.trap(f"wrong rebuild.{host.pid}").unlink()
    trains_on_after_a_dispute(run)
    run.check()
