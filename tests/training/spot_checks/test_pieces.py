"""A piece of any kernel call gives the same hash on every instruction set, or raises no alarm."""

from random import Random

import numpy as np
import pytest

from samebits.arithmetic import kernels, panels
from samebits.arithmetic.kernels import NativeCall
from samebits.arithmetic.precision import Format
from samebits.results.spot_checks import Kind, Result
from samebits.training.spot_checks import pieces
from samebits.training.spot_checks.pieces import Capture, Piece, Redo
from tests.arithmetic.cases import CASES, NON_FINITE, run


@pytest.fixture
def taken():
    """A piece of every call from here on, as it comes out of a frame."""
    found, random = [], Random(0)

    def watcher(described, call):
        def captured():
            capture = Capture(Kind("forward", described.name), described, random, 1 << 30)
            call()
            piece = Piece(capture.recipe, Result(0, 0, 0, capture.hash()), capture.inputs)
            found.extend(pieces.decode(bytearray().join(map(bytes, pieces.encode([piece])))))

        return call if described.name == pieces.PACK else captured

    kernels.watch(watcher)
    yield found
    kernels.watch(None)
    kernels.configure()


def redone(taken):
    for isa in kernels.instruction_sets():
        kernels.configure(isa)
        yield from ((piece, Redo(piece)) for piece in taken)


@pytest.mark.parametrize("name", CASES)
def test_whole_calls_and_blocks_of_them_agree_everywhere(name, taken, monkeypatch):
    for seed in range(12):
        monkeypatch.setattr(pieces, "MOST_BYTES", 1 << (6, 10, 23)[seed % 3])
        run(kernels, name, seed, special=[0.0])
    assert len(taken) >= 12
    assert all(redo.hash == piece.result.hash for piece, redo in redone(taken))
    assert any(redo.is_defined() for _, redo in redone(taken))


@pytest.mark.parametrize("name", CASES)
def test_values_that_are_not_finite_raise_no_alarm(name, taken):
    for seed in range(12):
        run(kernels, name, seed, special=NON_FINITE)
    for piece, redo in redone(taken):
        assert redo.hash == piece.result.hash or not redo.is_defined()


def test_a_large_product_is_cut_down_and_every_part_gets_its_turn(taken, monkeypatch):
    monkeypatch.setattr(pieces, "MOST_BYTES", 1 << 12)
    a = np.arange(64 * 8, dtype=np.float32).reshape(64, 8)
    for _ in range(200):
        kernels.matmul(np.empty((64, 64), np.float32), a, a.T)
    assert {piece.recipe.slots[0].shape for piece in taken} == {(16, 32)}
    assert len({piece.result.hash for piece in taken}) == 8


def test_only_a_product_takes_more_bytes_than_are_affordable():
    x = np.zeros((512, 512), np.float32)
    calls = [
        NativeCall("convert", (x, x), (), ()),
        NativeCall("matmul", (x, None, None, None, x, x), (0, 0), (0,)),
    ]
    made = [Capture(Kind("forward", each.name), each, Random(0), x.nbytes) for each in calls]
    assert [each.recipe.nbytes for each in made] == [x.nbytes // 2, 2 * x.nbytes]


def test_a_product_is_redone_without_its_panels_and_so_checks_them(taken):
    a = np.random.default_rng(0).standard_normal((64, 64), np.float32)
    packed = np.zeros(panels.shape(64, [64], 1, Format.BF16), np.float32)
    for lines in (a, a + 1):
        kernels.pack(packed, [lines], True, 1, Format.BF16)
        kernels.matmul(np.empty_like(a), a, a.T, operands=Format.BF16, right_panels=packed)
    assert [Redo(piece).hash == piece.result.hash for piece in taken] == [True, False]
