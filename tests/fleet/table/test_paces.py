from samebits.fleet.table.paces import FAR_SLOWER, Paces

PATIENCE, USUAL = 15, 10
LIMIT = FAR_SLOWER * USUAL + PATIENCE


def loads(names):
    return dict.fromkeys(names, 100)


def test_each_owner_that_is_left_out_doubles_the_next_ones_time_until_a_commit():
    paces = Paces(PATIENCE)
    paces.note("abcde", "", loads("abcde"), 0)
    paces.note("e", "abcd", loads("abcde"), USUAL)
    assert (paces.too_slow(LIMIT), paces.too_slow(LIMIT + 1)) == ([], ["e"])
    paces.note("d", "abc", loads("abcd"), 100)
    assert (paces.too_slow(100 + 2 * LIMIT), paces.too_slow(101 + 2 * LIMIT)) == ([], ["d"])
    paces.on_committed(0)
    paces.note("abc", "", loads("abc"), 500)
    paces.note("c", "ab", loads("abc"), 500 + USUAL)
    assert paces.too_slow(501 + LIMIT) == ["c"]


def step(paces, seconds, work=None, seconds_of_passes=0):
    work = work or loads(seconds)
    for now in 0, *sorted(seconds.values()):
        updating = {name for name in seconds if seconds[name] > now}
        paces.note(updating, seconds.keys() - updating, work, now)
    paces.on_committed(seconds_of_passes)


def test_a_slower_owners_pace_falls_and_comes_back():
    paces = Paces(PATIENCE)
    step(paces, {"a": USUAL, "b": USUAL, "c": 4.6 * USUAL})
    assert paces.of == {"a": 1, "b": 1, "c": 0.5}
    for _ in range(6):
        step(paces, dict.fromkeys("abc", USUAL))
    assert paces.of["c"] > 0.98


def test_an_owner_that_is_slow_in_spite_of_a_small_load_keeps_its_low_pace():
    paces = Paces(PATIENCE)
    for _ in range(6):
        step(paces, dict.fromkeys("abc", 100), {"a": 100, "b": 100, "c": 50})
    assert 0.5 < paces.of["c"] < 0.55


def test_a_delay_that_a_long_step_hides_moves_no_pace_much():
    paces = Paces(PATIENCE)
    step(paces, {"a": USUAL, "b": USUAL, "c": 1.3 * USUAL}, seconds_of_passes=600)
    assert paces.of["c"] > 0.96


def test_no_owner_is_left_out_for_a_delay_that_a_long_step_hides():
    paces = Paces(PATIENCE)
    paces.on_committed(600)
    paces.note("abc", "", loads("abc"), 0)
    paces.note("c", "ab", loads("abc"), USUAL)
    assert (paces.too_slow(LIMIT + 150), paces.too_slow(LIMIT + 151)) == ([], ["c"])
