import pytest

from samebits.config import LayoutWishes
from samebits.errors import NoMemory
from samebits.fleet.choice import shapes_for
from samebits.fleet.choose_shape import ALL_BLOCKS, choose_shape, memory_of
from samebits.job import load
from samebits.layout.layout import HostShape
from samebits.planning.overhead import usable_bytes
from tests.jobs import ROOT

GIB = 2**30
FLEET = ["train.precision=int8-full", "train.gradients=integer", "train.delay=1"]


def spec_of(name, *changes):
    return load(ROOT / "benchmarks" / name, [*FLEET, "optimizer.kind=muon", *changes])[0].spec


@pytest.fixture(scope="module")
def spec():
    return spec_of("target.toml", "model.layers=8", "data.seq=8192", "train.batch=16")


def chosen(spec, gib, hosts=16, ranks=8, diskless=False, disk=10**11, **wishes):
    host = HostShape(ranks, ranks, int(gib * GIB), diskless, disk=disk)
    shape = choose_shape(spec, host, LayoutWishes(**wishes), hosts)
    assert memory_of(spec, shape, hosts).total <= usable_bytes(host)
    return shape


@pytest.mark.slow
def test_a_host_with_less_memory_gives_up_the_cheapest_things_first(spec):
    shapes = []
    with pytest.raises(NoMemory, match="Each of 16 hosts needs"):
        for gib in range(32 * 4, 0, -1):
            shapes.append(chosen(spec, gib / 4))
    costs = [(shape.recompute, -shape.copies) for shape in shapes]
    assert costs == sorted(costs) and costs[0] == (0, -2) and costs[-1][0] > ALL_BLOCKS
    assert (0, -1) in costs and any(0 < recompute < 1 for recompute, _ in costs)
    assert all(shape.attention_bytes for shape in shapes if shape.recompute == ALL_BLOCKS)


def test_a_host_without_a_disk_has_memory_for_the_shards_of_half_the_fleet(spec):
    values = sum(info.real_size for info in spec.graph.parameters)
    state = 3 * 4 * values / 8
    assert chosen(spec, 11, diskless=True).owner_bytes > 2 * state > chosen(spec, 9).owner_bytes


@pytest.mark.slow
def test_a_joiner_gets_the_largest_share_that_it_can_hold_however_few_are_left(spec):
    def shapes(hosts, joiners=0, gib=11):
        host = HostShape(8, 8, gib * GIB, True)
        return shapes_for(spec, [host] * hosts, LayoutWishes(), joiners)

    fewest = next(hosts for hosts in range(2, 17) if shapes(hosts)[0])
    assert fewest > 4 and shapes(2, joiners=1) == shapes(fewest)[:1]
    assert shapes(2, joiners=1, gib=2) == [None]


def test_a_host_has_a_sum_if_it_has_several_leaves_and_gives_up_nothing_dearer(spec):
    assert chosen(spec, 30, hosts=4).has_sum and not chosen(spec, 30, hosts=8).has_sum
    small = chosen(spec, 20, hosts=4)
    assert (small.has_sum, small.copies, small.recompute) == (False, 2, 0)


@pytest.mark.slow
def test_the_2b_model_gives_up_a_copy_for_a_sum_only_with_many_rows_and_a_disk():
    few, many = (spec_of("target.toml", f"train.batch={rows}") for rows in (48, 240))
    shapes = chosen(many, 30, 12), chosen(few, 30, 12), chosen(many, 30, 12, diskless=True)
    assert [shape.has_sum for shape in shapes] == [True, False, False]
    assert [shape.copies for shape in shapes[:2]] == [1, 2]


def test_a_shape_takes_20_gb_of_disk_or_what_there_is(spec):
    ample, small = chosen(spec, 10), chosen(spec, 10, disk=10**8)
    assert ample.disk_bytes + ample.attention_disk_bytes == 20 * 10**9
    assert small.disk_bytes + small.attention_disk_bytes == 10**8


@pytest.mark.parametrize(
    ("ranks", "hosts", "wishes", "expected"),
    [
        (8, 16, {}, (8, 1, 1)),
        (6, 4, {}, (2, 3, 1)),
        (32, 4, {}, (16, 2, 1)),
        (32, 64, {}, (16, 1, 2)),
        (8, 4, {"tp": 2}, (2, 4, 1)),
        (4, 4, {"tp": 8}, (4, 1, 1)),
    ],
)
def test_every_core_works_on_as_few_leaves_as_can_be(spec, ranks, hosts, wishes, expected):
    shape = chosen(spec, 256, hosts, ranks, **wishes)
    assert (shape.tp, shape.replicas, shape.threads) == expected


@pytest.mark.slow
def test_the_9b_model_fits_64_hosts_of_32_gib_without_a_second_forward_pass():
    shape = chosen(spec_of("nine_billion.toml", "data.seq=8192", "train.batch=128"), 30.5, 64)
    assert (shape.tp, shape.copies, shape.recompute) == (8, 1, ALL_BLOCKS)
    assert shape.attention_disk_bytes > 2 * GIB and not shape.has_sum


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [32, 64, 256])
def test_with_adamw_it_fits_20_gb_of_disk_even_if_half_of_the_hosts_go(hosts):
    adamw = "train.delay=0", "optimizer.kind=adamw"
    spec = spec_of("nine_billion.toml", "data.seq=8192", "train.batch=384", *adamw)
    shape = chosen(spec, 30.5, hosts)
    assert (shape.tp, shape.copies) == (8, 1) and shape.recompute <= ALL_BLOCKS
    assert shape.capacity > sum(info.real_size for info in spec.graph.parameters) / (hosts / 2)


@pytest.mark.slow
def test_the_9b_model_is_refused_where_neither_disk_nor_memory_holds_its_states():
    spec = spec_of("nine_billion.toml", "data.seq=8192", "train.batch=128")
    with pytest.raises(NoMemory):
        chosen(spec, 30.5, 64, disk=10**9)
    assert chosen(spec, 30.5, 256, disk=10**9).attention_disk_bytes < 10**9


def test_a_shapes_capacity_holds_its_own_load_and_ends_with_its_memory_and_disk(spec):
    values = sum(info.real_size for info in spec.graph.parameters)
    shape = chosen(spec, 12, disk=5 * 10**9)
    assert values / 16 < shape.capacity < (shape.owner_bytes + shape.disk_bytes) / 32
    assert chosen(spec, 12, diskless=True).capacity > values / 8
    assert chosen(spec, 200).capacity is None


def test_cores_that_no_replica_has_a_leaf_for_go_to_threads():
    spec = spec_of("target.toml", "model.layers=1", "train.batch=48")
    shape = chosen(spec, 30, tp=1)  # Two open steps have six leaves for each host.
    assert (shape.replicas, shape.threads) == (4, 2)
