"""SIGKILL, in each phase of a step, a save, a prune and a recovery."""

import os
import signal
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from tests.cluster.real import agent_of, kill, ranks_of, session
from tests.processes import descendants, wait_for

pytestmark = pytest.mark.slow

PLACES = ["batch", "vote", "update", "shard", "manifest", "log", "prune", "load"]


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("victim", ["rank", "host", "leader", "everything"])
def test_a_kill_costs_no_bit(run, victim, place):
    launcher = run.train(3, 6)
    state = run.goes_on(3)
    leader = agent_of(state.current.leader)
    other = next(agent for host in state.current.hosts if (agent := agent_of(host.name)) != leader)
    run.arm(place)
    if place == "load":
        kill(ranks_of(other)[0])
    caught = run.caught(place)
    generation, ranks = run.state.generation, ranks_of(launcher.pid)
    if victim == "everything":
        kill(*session(launcher.pid))
        launcher.ends_with(-signal.SIGKILL)
        run.train(2, 5)
    else:
        kill(
            {"rank": caught if caught in ranks else ranks[0], "host": other, "leader": leader}[
                victim
            ]
        )
    run.release(place)
    run.goes_on(3 if victim == "rank" else 2, after=generation)
    run.stop()


def test_a_rank_that_is_killed_inside_muons_orthogonalization_costs_no_bit(run):
    run.overrides = ("optimizer.kind=muon",)
    run.train(2, 4)
    generation = run.goes_on(2).generation
    run.arm("orthogonalize", "kill")
    run.caught("orthogonalize")
    run.goes_on(2, after=generation)
    assert "was killed by SIGKILL" in run.causes[generation]
    run.stop()


def test_a_killed_rank_is_named_as_the_cause(run):
    launcher = run.train(2, 4)
    run.goes_on()
    kill(*(pid for pid, name in descendants(launcher.pid).items() if name == "sb-rank-3"))
    run.goes_on(2, after=1)
    assert "rank 3 was killed by SIGKILL" in run.causes[1]
    run.stop()


def descriptors_at_rest(server):
    """None while it lists a rank's threads, as it does for each turn on the cores."""
    with suppress(FileNotFoundError):
        targets = [os.readlink(link) for link in Path(f"/proc/{server}/fd").iterdir()]
        if not any(target.startswith("/proc/") for target in targets):
            return len(targets)
    return None


@pytest.mark.parametrize(
    "overrides", [(), ("checkpoint.every=1", "train.batch=600")], ids=["loaded", "kept state"]
)
def test_generations_leave_no_memory_or_sockets_behind(run, overrides):
    run.overrides = overrides
    launcher, held = run.train(1, 3, "--tp=1"), set()
    for generation in range(4):
        run.goes_on(after=generation)
        (server,) = (pid for pid, name in descendants(launcher.pid).items() if name == "sb-forks")
        maps = Path(f"/proc/{server}/maps").read_text().count("/dev/zero")
        held.add((maps, wait_for(partial(descriptors_at_rest, server), "the listing to close")))
        kill(ranks_of(server)[0])
    assert len(held) == 1
    run.stop()


def test_a_killed_fork_server_is_replaced(run):
    launcher = run.train(1, 2)
    for generation in (1, 2):
        run.goes_on(after=generation - 1)
        kill(*(pid for pid, name in descendants(launcher.pid).items() if name == "sb-forks"))
    run.goes_on(after=2)
    assert all("the fork server was killed by SIGKILL" in cause for cause in run.causes[1:])
    run.stop()


def test_losing_the_only_agent_says_to_try_again(run):
    launcher = run.train(1, 2)
    kill(agent_of(run.goes_on().current.leader))
    assert "was killed by SIGKILL. Run the same command again" in launcher.ends_with(75)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.parametrize("stopped", ["sb-rank", "sb-"])
def test_no_descendant_outlives_the_launcher_even_if_stopped(run, number, stopped):
    launcher = run.train(2, 4)
    run.goes_on()
    family = descendants(launcher.pid)
    assert len(family) == 9
    kill(*(pid for pid, name in family.items() if name.startswith(stopped)), number=signal.SIGSTOP)
    launcher.send_signal(number)
    wait_for(lambda: not session(launcher.pid), "every process to end", 5)
    run.check()


@pytest.mark.parametrize("address", ["127.0.0.1", "127.0.0.2"], ids=["whole", "differences"])
def test_a_kill_costs_no_bit_however_bfloat16_weights_travel(run, address):
    """Hosts at two addresses count as two machines."""
    run.overrides = ("train.precision=bf16", "model.dim=64", "model.ffn=256")
    launcher = run.join(1, cluster__min_hosts=2)
    run.start("join", "--ranks", 1, f"--address={address}", cluster__min_hosts=2)
    state = run.goes_on(2)
    assert {x.address.rpartition(":")[0] for x in state.current.hosts} == {"127.0.0.1", address}
    kill(*ranks_of(launcher.pid))
    run.goes_on(2, after=state.generation)
    run.stop()
