from samebits.fleet.table.paces import Paces

USUAL = 10


def loads(names):
    return dict.fromkeys(names, 100)


def step(paces, seconds, work=None, seconds_of_passes=0):
    work = work or loads(seconds)
    for now in 0, *sorted(seconds.values()):
        updating = {name for name in seconds if seconds[name] > now}
        paces.note(updating, seconds.keys() - updating, work, now)
    paces.on_committed(seconds_of_passes)


def test_a_slower_owners_pace_falls_and_comes_back():
    paces = Paces()
    step(paces, {"a": USUAL, "b": USUAL, "c": 4.6 * USUAL})
    assert paces.of == {"a": 1, "b": 1, "c": 0.5}
    for _ in range(6):
        step(paces, dict.fromkeys("abc", USUAL))
    assert paces.of["c"] > 0.98


def test_an_owner_that_is_slow_in_spite_of_a_small_load_keeps_its_low_pace():
    paces = Paces()
    for _ in range(6):
        step(paces, dict.fromkeys("abc", 100), {"a": 100, "b": 100, "c": 50})
    assert 0.5 < paces.of["c"] < 0.55


def test_a_delay_that_a_long_step_hides_moves_no_pace_much():
    paces = Paces()
    step(paces, {"a": USUAL, "b": USUAL, "c": 1.3 * USUAL}, seconds_of_passes=600)
    assert paces.of["c"] > 0.96


def test_a_host_whose_leaves_are_slow_has_a_low_pace_though_it_owns_nothing():
    paces = Paces()
    paces.behind = {"a": 0, "b": 0, "c": 2 * USUAL}
    for _ in range(6):
        step(paces, {"a": USUAL, "b": USUAL}, seconds_of_passes=2 * USUAL)
    assert paces.of["a"] == 1 and 0.5 < paces.of["c"] < 0.56
