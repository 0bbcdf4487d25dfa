from types import SimpleNamespace

import pytest

from benchmarks.stand_in_passes import Replicas
from samebits.fleet.compute.orders import NO_LEAF
from samebits.fleet.messages import TryId
from tests.fleet.host.fakes import FakeLoop
from tests.fleet.table.simulation import toy_spec


@pytest.mark.parametrize(("last", "summed"), [(7, (5, 6, 7)), (NO_LEAF, (5, 6))])
def test_a_parcel_gives_frames_only_for_all_its_leaves(last, summed):
    loop, frames, results = FakeLoop(), {}, []
    replicas = Replicas(1.0, loop, SimpleNamespace(spec=toy_spec()))
    for leaf, earlier in (5, ()), (6, (5,)), (last, (5, 6)):
        calls = frames.__setitem__, results.append
        replicas.run(TryId(1, b""), None, leaf, 0, *calls, earlier=earlier, is_last=leaf == last)
        loop.run(2.0)
    assert {tuple(term.leaf for term in frame.terms) for frame in frames} == {summed}
    assert sum(map(bool, results)) == len(summed)
