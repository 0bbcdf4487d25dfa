"""Hosts of one machine may err alike, so they neither clear it nor outvote another."""

import pytest

from samebits.training.spot_checks.judges import Judges
from tests.training.harness import layout_of
from tests.training.spot_checks.test_checks import rounds_with

SPOILED = [("forward", ["norm"]), ("redo", ["norm"])]
ALIKE = [(*each, True) for each in SPOILED]


@pytest.mark.parametrize("machines", [(0, 1, 0, 1), (0, 0, 1), (0, 1, 2, 0, 3, 4), (0, 1, 2, 3)])
def test_every_round_takes_a_piece_of_each_machine_to_another(machines):
    judges, ranks = Judges(layout_of([1] * len(machines)), machines), range(len(machines))
    for step in range(50):
        checkers = [judges.checker(rank, step) for rank in ranks]
        assert {machines[r] for r in ranks if machines[checkers[r]] != machines[r]} == set(machines)
        assert [judges.givers(checker, step) for checker in checkers] == [[r] for r in ranks]


def difference_with(machines, bad_hosts, spoiled=ALIKE):
    layout, faults = layout_of([1] * len(machines)), dict.fromkeys(bad_hosts, spoiled)
    return rounds_with(layout, faults, machines=machines)[-1].difference


@pytest.mark.slow
@pytest.mark.parametrize("machines", [(0, 1, 1), (1, 0, 1), (0, 0, 1, 1)])
def test_two_hosts_of_a_bad_machine_do_not_outvote_a_sound_one(machines):
    bad_hosts = [host for host, machine in enumerate(machines) if machine == 1]
    assert difference_with(machines, bad_hosts, SPOILED).wrong.host in bad_hosts
    assert difference_with(machines, bad_hosts).wrong is None


@pytest.mark.parametrize("machines", [(0, 0, 1), (0, 1, 0)])
@pytest.mark.parametrize("spoiled", [SPOILED, SPOILED[:1]], ids=["lasting", "passing"])
def test_a_bad_host_that_is_alone_on_one_of_two_machines_is_named(machines, spoiled):
    bad = machines.index(1)
    assert difference_with(machines, [bad], spoiled).wrong.host == bad


@pytest.mark.parametrize("machines", [(0, 1, 1, 2), (1, 1, 0, 2), (0, 1, 1, 1, 2)])
def test_a_third_machine_names_it(machines):
    bad_hosts = [host for host, machine in enumerate(machines) if machine == 1]
    assert difference_with(machines, bad_hosts).wrong.host in bad_hosts


@pytest.mark.parametrize("bad", range(4))
def test_one_bad_host_is_named_by_its_neighbour_and_another_machine(bad):
    assert difference_with((0, 0, 1, 1), [bad]).wrong.host == bad
