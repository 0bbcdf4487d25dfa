from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from samebits.arithmetic import kernels
from samebits.fleet.checks.givers import OwnerGiver, RankGiver, Wanted, repeated
from samebits.results.spot_checks import HOST_PROCESS, Kind
from samebits.training.spot_checks.pieces import Redo
from samebits.zero.integer import operations

ADDING = Kind("reduction", operations.ADD)
PRODUCT = Kind("forward", "matmul")


@pytest.fixture(autouse=True)
def unwatched():
    yield
    kernels.watch(None)


def add():
    operations.add(np.ones((2, 3), np.int32), np.ones((2, 3), np.int32))


def multiply():
    kernels.matmul(np.empty((3, 3), np.float32), *np.ones((2, 3, 3), np.float32))


def wanted(rank, turn, *kinds):
    return Wanted(turn, {rank: list(kinds)}, turn, 0.0)


@pytest.mark.parametrize("is_whole", [True, False])
def test_only_a_whole_leaf_shows_that_a_rank_has_no_call_of_a_kind(is_whole):
    giver, other = RankGiver(0.01, 3), Kind("backward", "matmul")
    giver.begin(5, wanted(3, 4, PRODUCT, other))
    giver.enter("forward")
    multiply()
    given = giver.end(is_whole)
    (piece,) = given.pieces
    assert (given.turn, given.called, piece.result.rank) == (4, [PRODUCT], 3)
    assert Redo(piece).hash == piece.result.hash
    assert given.absent == [other] * is_whole


def test_a_rank_that_watches_no_call_says_nothing():
    giver = RankGiver(0.0, 0)
    giver.begin(1, wanted(0, 1))
    multiply()
    assert giver.end(is_whole=True) is None


def test_an_owner_repeats_a_piece_of_a_kind_that_it_had_before_its_first_turn():
    giver = OwnerGiver(0.01)
    with ThreadPoolExecutor(1, initializer=giver.enter, initargs=["reduction"]) as pool:
        giver.begin(wanted(HOST_PROCESS, 1))
        pool.submit(add).result()
        multiply()  # in a thread whose work hashes check
        assert giver.end().called == [ADDING]
    giver.begin(wanted(HOST_PROCESS, 2, ADDING))
    given = giver.end()
    (piece,) = given.to_repeat
    assert not (given.pieces or given.absent)
    stale = piece._replace(result=None)
    assert repeated(stale).result.hash == piece.result.hash
