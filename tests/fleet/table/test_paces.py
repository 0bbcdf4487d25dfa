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
    paces.on_committed()
    paces.note("abc", "", loads("abc"), 500)
    paces.note("c", "ab", loads("abc"), 500 + USUAL)
    assert paces.too_slow(501 + LIMIT) == ["c"]


def test_a_slower_owners_part_shrinks_and_comes_back():
    paces = Paces(PATIENCE)
    paces.note("abc", "", loads("abc"), 0)
    paces.note("c", "ab", loads("abc"), USUAL)
    paces.note("", "abc", loads("abc"), 2 * USUAL)
    paces.on_committed()
    assert paces.parts == {"c": 0.5}
    for _ in range(15):
        paces.on_committed()
    assert not paces.parts
