"""A total has each term once, takes a frame whole or not at all, and notices a flipped bit."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from samebits.errors import Diverged
from samebits.fleet import coding
from samebits.fleet.host.memory import Memory
from samebits.fleet.host.totals import Total
from samebits.fleet.messages import TryId
from samebits.fleet.transfers import Frame, Term
from samebits.optim.state_shards import shards_of
from tests.training.harness import job_of, llama

ID = TryId(3, b"")


@cache
def tied():
    spec = job_of(*llama(), gradients="integer", batch=2, leaf_rows=1).spec
    return spec, next(shard for shard in shards_of(spec) if len(shard.uses) == 2)


@pytest.fixture
def total():
    return Total(*tied(), ID, Memory(2**40))


def frame_of(total, value, *terms):
    """Each term is a leaf, and the first or the second use."""
    shard = total.shard
    halves = np.array_split(np.full(shard.shape, value, np.int32), 2)
    parts, codes = zip(*map(coding.encode, halves, (0, len(halves[0]))), strict=True)
    named, payload = tuple(Term(leaf, shard.uses[use]) for leaf, use in terms), b"".join(codes)
    return Frame(ID, shard.number, named, 0, parts, coding.checksum(payload)), payload, "h1"


def test_a_tied_embedding_is_whole_only_with_both_uses_of_every_leaf(total):
    for term, leaves in ((0, 0), 0), ((1, 1), 0), ((0, 0), 0), ((1, 0), 0b10), ((0, 1), 0b11):
        assert not total.is_whole
        total.add(*frame_of(total, 1, term))
        assert total.leaves == leaves
    assert total.is_whole and (total.sums == 4).all()
    total.check()


def test_a_frame_that_overlaps_in_part_is_not_added(total):
    total.add(*frame_of(total, 1, (0, 0)))
    total.add(*frame_of(total, 7, (0, 0), (0, 1)))
    assert (total.sums == 1).all() and not total.leaves


@pytest.mark.parametrize(
    ("terms", "problem"),
    [([(2, 0)], "no term for leaf 2"), ([(-1, 0)], "no term"), ([(0, 0)] * 2, "a term twice")],
)
def test_a_frame_with_terms_that_the_step_lacks_is_refused(total, terms, problem):
    with pytest.raises(Diverged, match=problem):
        total.add(*frame_of(total, 1, *terms))
    assert not total.sums.any()


def test_a_frame_that_changed_in_a_spool_adds_nothing(total):
    frame, payload, sender = frame_of(total, 1, (0, 0))
    with pytest.raises(Diverged, match="from h1 can't be added: it has changed"):
        total.add(frame, payload[:-1] + b"\1", sender)
    assert not total.sums.any()


def test_an_error_after_half_of_a_frame_discards_the_total(total):
    frame, payload, sender = frame_of(total, 1, (0, 0))
    bad = payload[:-1] + b"\1"
    with pytest.raises(Diverged, match="can't be added"):
        total.add(replace(frame, checksum=coding.checksum(bad)), bad, sender)
    assert total.sums.any()
    for use in (total.check, total.as_frame, lambda: total.add(frame, payload, sender)):
        with pytest.raises(Diverged, match="can't be added"):
            use()
    assert not total.leaves


@pytest.mark.parametrize("bit", [0, 17, 31])
def test_a_bit_that_flips_between_two_frames_is_found_and_not_handed_over(total, bit):
    total.add(*frame_of(total, -5, (0, 0)))
    total.sums.view(np.uint32)[3, 3] ^= np.uint32(1 << bit)
    total.add(*frame_of(total, 9, (1, 0)))
    for use in total.check, total.as_frame:
        with pytest.raises(Diverged, match="are not those of the frames"):
            use()


@pytest.mark.parametrize("cause", ["its memory", "a sender"])
def test_a_suspect_is_sure_of_its_own_error_but_takes_no_blame_for_a_senders(cause):
    total = Total(*tied(), ID, Memory(2**40), tests_frames=True)
    frame, payload, sender = frame_of(total, 3, (0, 0))
    if cause == "a sender":
        frame = replace(frame, parts=tuple(replace(x, sum=x.sum ^ 1) for x in frame.parts[:1]))
        payload = payload[: frame.parts[0].size]
        frame = replace(frame, checksum=coding.checksum(payload))
    total.add(frame, payload, sender)
    total.add(*frame_of(total, 5, (1, 0)))
    total.sums[3, 3] ^= cause == "its memory"
    with pytest.raises(Diverged, match="are not those of the frames") as raised:
        total.check()
    assert raised.value.adds_wrongly == (cause == "its memory")


@pytest.mark.parametrize("damage", ["zeroed", "swapped in a row", "swapped rows"])
def test_damage_that_leaves_the_plain_sum_as_it_was_is_found(total, damage):
    sums = np.zeros(total.shard.shape, np.int32)
    sums[2, :4] = 1, -1, 3, -3
    part, code = coding.encode(sums, 0)
    terms = (Term(0, total.shard.uses[0]),)
    total.add(Frame(ID, total.shard.number, terms, 0, (part,), coding.checksum(code)), code, "h1")
    total.check()
    if damage == "swapped rows":
        total.sums[2:4] = sums[3:1:-1]
    else:
        total.sums[2, :4] = 0 if damage == "zeroed" else (3, -3, 1, -1)
    with pytest.raises(Diverged, match="are not those of the frames"):
        total.check()
