"""The record of which steps the spot checks have cleared, as hosts come and go."""

from msgspec.structs import replace

from samebits.trust.faults import STEPS_REMEMBERED, Checks, Passed


def swept(checks, hosts, step):
    return checks.after_pass(Passed(1, step), hosts)


def test_a_sweep_that_began_before_a_host_came_back_does_not_clear_it():
    checks = swept(Checks().after_start("abc", 0, 0), "abc", 4)
    checks = checks.after_start("ab", 10, 10).after_start("abc", 20, 20)
    checks = swept(checks, "abc", 15)
    assert checks.machines == {"a": 15, "b": 15, "c": 4}
    assert checks.unchecked(0, 30) == ((5, 10), (16, 30))
    assert swept(checks, "abc", 25).unchecked(0, 30) == ((26, 30),)


def test_a_guest_leaves_only_its_own_steps_unchecked():
    checks = Checks().after_start("ab", 0, 0)
    for step in 10, 30:
        checks = checks.after_start("abc", step, step).after_start("ab", step + 5, step + 5)
    assert swept(checks, "ab", 50).unchecked(0, 50) == ((11, 15), (31, 35))


def test_a_forgotten_machine_never_clears_its_steps():
    checks, late = Checks().after_start("ab", 0, 0).after_start("a", 9, 9), 2 * STEPS_REMEMBERED
    checks = swept(checks, "a", late).after_start("ab", late, late)
    assert swept(checks, "ab", late + 5).unchecked(0, late + 5) == ((1, 9),)


def test_steps_trained_without_spot_checks_stay_unchecked():
    checks = Checks().after_start("", 0, 0).after_start("ab", 10, 10)
    assert swept(checks, "ab", 20).unchecked(0, 20) == ((1, 10),)


def test_a_state_of_release_0_2_0_vouches_for_no_step():
    checks = replace(swept(Checks().after_start("ab", 0, 0), "ab", 8), since={})
    assert checks.unchecked(0, 10) == ((1, 10),)
    assert swept(checks.after_start("ab", 10, 10), "ab", 20).unchecked(0, 20) == ((1, 8),)


def test_turns_outlast_a_generation_but_count_for_none_of_the_next_ones_steps():
    checks = Checks().after_start("ab", 0, 0).after_pass(Passed(1, None, {"add": (3, 8, 12)}), "ab")
    assert checks.after_start("abc", 10, 12).turns == {"add": (3, 8, 10)}
