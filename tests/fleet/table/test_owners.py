"""Loads are even in an update's time and in memory, for the models that real fleets train."""

from functools import cache
from pathlib import Path

import pytest

from samebits.fleet.messages import Serial
from samebits.fleet.table.owners import Owners
from samebits.job import load
from samebits.optim.state_shards import shards_of

BENCHMARKS = Path(__file__).parents[3] / "benchmarks"
RECIPE = {"train.gradients": "integer", "train.delay": 1, "optimizer.kind": "muon"}


@cache
def spec_of(config):
    return load(BENCHMARKS / config, RECIPE)[0].spec


def placed(config, hosts):
    owners, cores = Owners(spec_of(config), Serial), {f"h{n}": 8.0 for n in range(hosts)}
    assert owners.replace_the_gone(cores, bool, bool)
    return owners, cores


@pytest.mark.slow
@pytest.mark.parametrize(("config", "hosts"), [("target.toml", 13), ("nine_billion.toml", 64)])
def test_no_host_gets_much_more_work_or_more_values_than_its_shape_allows(config, hosts):
    owners, cores = placed(config, hosts)
    values, work = zip(*owners.loads().values(), strict=True)
    largest = max(shard.size for shard in shards_of(spec_of(config)))
    assert max(values) <= sum(values) / hosts + largest / 2
    assert max(work) < 1.1 * sum(work) / hosts
    before = list(owners.of)
    owners.even_out(cores, lambda shard: True)
    assert owners.of == before


@pytest.mark.slow
def test_a_slow_hosts_work_follows_its_pace_and_then_nothing_moves():
    owners, cores = placed("target.toml", 13)
    cores["h3"] /= 2
    for _ in range(3):
        owners.even_out(cores, lambda shard: True)
    before, loads = list(owners.of), owners.loads()
    assert 0.4 < loads["h3"].work / loads["h4"].work < 0.6
    owners.even_out(cores, lambda shard: True)
    assert owners.of == before
