"""Hosts that compute wrongly, on real processes: each is named, or its steps stay uncleared."""

import sys

import pytest

import samebits
from samebits.store.log.entries import Members, Redone
from tests.cluster.real import CONFIG, kill, reference_digest, session
from tests.fleet.real import DELAYED, UNDELAYED, FleetRun

pytestmark = pytest.mark.slow

# The tiny model has two large shards, so a fourth host would own nothing.
MORE_SHARDS = "model.layers=2", "model.ffn=96"
NO_FULL_SAVES = ["checkpoint.every=1000000", "checkpoint.seconds=1000000"]


class Fleet(FleetRun):
    """A host errs in whatever it has been told to. By default its name is that of its machine."""

    def __init__(self, folder):
        super().__init__(folder)
        self.overrides, self.on = DELAYED + MORE_SHARDS, {}

    def add(self, name, errs="", machine=None, min_hosts=3, ranks=1, sets=()):
        self.infect(name, errs)
        machine = machine or name
        line = ["env", f"NODE_NAME={machine}", sys.executable, "-m", "tests.fleet.checks.bad_core"]
        line += [self.trap(name), "join", CONFIG, "--run", self.url, "--address=127.0.0.1"]
        line += [f"--ranks={ranks}", f"--min-hosts={min_hosts}"]
        sets = *self.overrides, "cluster.spot_checks=1", *sets
        self.on[name] = self.adopt([*map(str, line), *(f"--set={each}" for each in sets)])

    def begin_on(self, machines="abc", **options):
        for machine in machines:
            self.add(machine, **options)
        self.wait(lambda: self.state.checks.since.keys() >= {*machines}, "all hosts")
        self.takes_steps()

    def infect(self, machine, errs):
        self.arm(machine, errs)

    def kill(self, machine):
        kill(*session(self.on.pop(machine).pid))

    def errors_of(self, machine):
        file = self.trap(f"{machine}.errors")
        return sorted(map(int, file.read_text().split())) if file.exists() else []

    @property
    def leader(self):
        current = self.state.current
        return next(host.hostname for host in current.hosts if host.name == current.leader)

    def reaches(self, step):
        self.wait(lambda: self.state.step >= step, f"step {step}")

    def clears(self, step):
        self.wait(lambda: self.state.checks.cleared >= step, f"step {step} to be cleared")

    def bars(self, machine):
        """The fault, once the others have trained past it."""
        (fault,) = self.wait(lambda: self.state.checks.faults, "a wrong result")
        assert [(host.hostname, host.confirmed) for host in fault.hosts] == [(machine, True)]
        self.reaches(fault.last + 3)
        assert machine not in self.state.current.hostnames
        return fault

    def end(self):
        for host in self.on.values():
            host.terminate()
        for host in self.on.values():
            assert "Traceback" not in host.ends_with(75)
        assert self.fleets[0]

    @property
    def wrong_steps(self):
        records = samebits.committed_steps(self.url)
        return [x.step for x in records if x.digest != reference_digest(x.step, self.overrides)]

    def ends_right(self):
        self.end()
        assert not self.wrong_steps
        assert not samebits.verify(self.url).problems


@pytest.fixture
def fleet(tmp_path):
    fleet = Fleet(tmp_path)
    yield fleet
    for index, launcher in enumerate(fleet.launchers):
        lines = [line for line in launcher.output.splitlines() if not line.startswith("step ")]
        print(f"--- host {index}", *lines, sep="\n")
        kill(*session(launcher.pid))
        launcher.wait()


def test_a_sound_fleet_clears_its_steps_through_a_join_a_loss_and_a_new_leader(fleet):
    fleet.begin_on(min_hosts=2, ranks=2)
    fleet.clears(5)
    fleet.add("d", min_hosts=2)
    fleet.wait(lambda: "d" in fleet.state.checks.since, "the joiner")
    fleet.clears(fleet.state.step)
    fleet.kill(gone := fleet.leader)
    fleet.clears(fleet.state.step + 10)
    fleet.ends_right()
    checks = fleet.state.checks
    assert [gap.machine for gap in checks.gaps] == [gone] and not checks.faults
    assert len(set(fleet.fleets)) == 1


def test_more_ranks_than_leaves_hold_no_clearing_back(fleet):
    fleet.begin_on(ranks=2, sets=["layout.tp=1", "train.batch=1"])
    fleet.clears(20)


@pytest.mark.parametrize("errs", ["forward", "backward", "update", "redo"])
def test_a_host_that_is_wrong_from_the_start_is_barred(fleet, errs):
    fleet.add("bad", errs)
    for machine in "ab":
        fleet.add(machine)
    fleet.wait(lambda: fleet.state.checks.faults, "a wrong result")
    fleet.add("c")
    assert fleet.bars("bad").kept == 0
    fleet.ends_right()


def test_a_host_that_errs_only_in_adding_up_a_parcel_is_barred(fleet):
    """With one open step, every round of checks begins with a parcel's first leaf."""
    fleet.overrides += (*UNDELAYED, "train.batch=24")
    fleet.add("bad", "backward adding")
    for machine in "ab":
        fleet.add(machine)
    fleet.wait(lambda: fleet.state.checks.faults, "a wrong result")
    fleet.add("c")
    fleet.bars("bad")
    fleet.ends_right()


@pytest.mark.parametrize("errs", ["backward", "update", "backward grossly", "update grossly"])
def test_a_wrong_joiner_voids_the_steps_since_it_came(fleet, errs):
    fleet.begin_on()
    fleet.clears(5)
    fleet.add("bad", errs)
    fault = fleet.bars("bad")
    assert 5 <= fault.kept < fleet.errors_of("bad")[0]
    assert any(host.hostname == "bad" for host in fleet.entries(Members)[0].hosts)
    fleet.ends_right()


@pytest.mark.parametrize("errs", ["forward", "update"])
def test_a_leader_that_begins_to_err_voids_the_steps_since_it_was_cleared(fleet, errs):
    fleet.begin_on("abcd")
    fleet.clears(5)
    fleet.infect(bad := fleet.leader, errs)
    assert 5 <= fleet.bars(bad).kept < fleet.errors_of(bad)[0]
    fleet.ends_right()


def test_a_leaders_wrong_decision_is_never_committed(fleet):
    fleet.begin_on("abcd")
    fleet.infect(bad := fleet.leader, "decision")
    fault = fleet.bars(bad)
    assert "its leader" in fault.text and fault.last == fleet.errors_of(bad)[0] - 1
    fleet.ends_right()
    fleet.check()


def test_an_owner_that_adds_frames_wrongly_commits_nothing_wrong(fleet):
    fleet.begin_on("abcd")
    fleet.infect(bad := min(fleet.on.keys() - {fleet.leader}), "reduction")
    fleet.wait(lambda: fleet.errors_of(bad), "a wrong sum")
    fleet.takes_steps(10)
    fleet.on.pop(bad)
    fleet.ends_right()
    fleet.check()


def test_an_owner_that_adds_wrongly_now_and_then_is_barred_at_its_second_error(fleet):
    fleet.begin_on(min_hosts=3)
    fleet.infect(bad := min(fleet.on.keys() - {fleet.leader}), "reduction rarely unchecked")
    fleet.wait(lambda: fleet.state.checks.faults or len(disputed(fleet)) > 2, "a bar")
    assert len(disputed(fleet)) == 2
    fleet.add("d")
    fleet.bars(bad)
    fleet.ends_right()


def test_an_heir_that_rebuilds_a_shard_wrongly_commits_nothing_wrong(fleet):
    """It owns nothing, and so is the first heir."""
    fleet.overrides = DELAYED
    fleet.begin_on(sets=NO_FULL_SAVES)
    fleet.add("bad", "rebuild", sets=NO_FULL_SAVES)
    fleet.wait(lambda: "bad" in fleet.state.checks.since, "the joiner")
    fleet.clears(fleet.state.step)
    fleet.kill(min({*"abc"} - {fleet.leader}))
    fleet.wait(lambda: fleet.errors_of("bad"), "a wrong update")
    fleet.takes_steps(30)
    fleet.ends_right()
    fleet.check()


def leaves_after_a_wrong_step(fleet, errs, halts=False):
    fleet.begin_on(sets=NO_FULL_SAVES)
    fleet.add("bad", sets=NO_FULL_SAVES)
    fleet.wait(lambda: "bad" in fleet.state.checks.since, "the joiner")
    fleet.clears(fleet.state.step)
    fleet.infect("bad", "unchecked")
    fleet.takes_steps(20)
    fleet.infect("bad", f"unchecked {errs} grossly")
    fleet.wait(lambda: fleet.errors_of("bad"), "a wrong call")
    fleet.wait(lambda: fleet.wrong_steps, "a wrong step")
    if halts:
        fleet.infect("bad", f"unchecked {errs} grossly halts")
        fleet.wait(fleet.trap("bad.halted").exists, "a decision")
    fleet.kill("bad")
    went = fleet.state.step

    def is_past_it():
        state = fleet.state
        unproven = [each for each in state.rechecks.suspicions or () if each.steps]
        return state.checks.cleared > went + 3 and not (state.rechecks.dispute or unproven)

    fleet.wait(is_past_it, "later steps to be cleared")
    fleet.end()
    assert not any(host.confirmed for host in fleet.state.checks.suspects)


@pytest.mark.parametrize("errs", ["backward", "update"])
def test_the_wrong_steps_of_a_host_that_has_left_are_redone_or_never_cleared(fleet, errs):
    """They stay if no heir's sums or state show them, as after a full save."""
    leaves_after_a_wrong_step(fleet, errs)
    checks = fleet.state.checks
    if wrong := fleet.wrong_steps:
        assert not checks.faults and checks.marks()["bad"] < wrong[0]
        assert not any(map(checks.is_checked, [wrong[0], *fleet.errors_of("bad")]))


def test_an_heir_that_gets_other_sums_has_the_earlier_steps_rechecked(fleet):
    leaves_after_a_wrong_step(fleet, "backward", halts=True)
    assert fleet.state.checks.faults and not fleet.wrong_steps


def test_an_owner_whose_total_fails_its_check_has_its_earlier_updates_rechecked(fleet):
    fleet.begin_on("abcd")
    fleet.clears(3)
    bad = next(name for name in "abcd" if name != fleet.leader)
    fleet.infect(bad, "update unchecked")
    fleet.wait(lambda: fleet.wrong_steps, "a wrong step")
    fleet.infect(bad, "update reduction unchecked")
    fleet.wait(lambda: fleet.state.checks.faults, "a void")
    assert disputed(fleet)[0].doubted == (bad,)
    fleet.kill(bad)
    fleet.takes_steps(5)
    assert not fleet.wrong_steps


def disputed(fleet):
    return [each.disputed for each in fleet.entries(Redone) if each.disputed]


def test_two_hosts_stop_and_keep_no_doubtful_step(fleet):
    fleet.begin_on("ab", min_hosts=2)
    fleet.clears(5)
    fleet.infect("b", "backward")
    for host in fleet.on.values():
        assert "too few hosts to tell which is wrong" in host.ends_with(4)
    assert fleet.state.step >= 5 and not fleet.wrong_steps


def test_two_hosts_of_one_machine_have_a_third_fail_a_test_of_its_own(fleet):
    """Its ranks are a TP group, and its host process contradicts them."""
    options = {"min_hosts": 2, "ranks": 2, "sets": ["layout.tp=2"]}
    fleet.add("bad", **options)
    for host in "a1", "a2":
        fleet.add(host, machine="a", **options)
    fleet.wait(lambda: fleet.state.current and len(fleet.state.current.hosts) == 3, "all hosts")
    fleet.clears(fleet.state.step + 1)
    fleet.infect("bad", "forward")
    assert "failed a test of its own" in fleet.bars("bad").text
    fleet.ends_right()
