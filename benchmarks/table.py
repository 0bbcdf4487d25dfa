"""The leader's CPU time for a large fleet's table, while leaves arrive at every shard."""

import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median

import click
from msgspec import msgpack

from benchmarks import options
from samebits.fleet import messages as m
from samebits.fleet.table.hosts import FleetHost
from samebits.fleet.table.table import FleetTable
from samebits.job import load

RECIPE = {"train.gradients": "integer", "train.delay": 1, "optimizer.kind": "muon"}
HASHES = m.Hashes(bytes(2048), (bytes(16), bytes(16)))
RESULT = m.LeafResult(1.0, 1, {}, (), 100.0)


def report_of(name: str, number: int, table: m.Table, leaves: list[m.Claim]) -> m.Report:
    """Every total has grown since the last report, and only the newest leaf is under way."""
    facts: list[m.Fact] = []
    for shard, owner in enumerate(table.roster.owners if table.roster else ()):
        if owner.host == name and not table.heard:
            facts.append(m.Settled(shard, owner.tenure, 0, HASHES))
        elif owner.host == name and table.commit:
            added = (2**number - 1).to_bytes(number // 8 + 1, "little")
            facts += [m.Added(shard, owner.tenure, each.id, added) for each in table.commit.open]
    held = tuple(m.Leaf(x.id, x.leaf, True, None if x is leaves[-1] else RESULT) for x in leaves)
    return m.Report(number, table.serial, tuple(facts), held, room=1, ready=(1, 2))


@click.command(help=__doc__)
@click.option(
    "--config", type=options.CONFIG, default=Path(__file__).with_name("nine_billion.toml")
)
@click.option("--hosts", default=256)
@click.option("--batch", default=512)
@click.option("--rounds", default=12)
def main(config: Path, hosts: int, batch: int, rounds: int) -> None:
    spec = load(config, RECIPE | {"train.batch": batch, "train.leaf_rows": 1})[0].spec
    names = [f"host-{number}" for number in range(hosts)]
    leader = FleetTable(spec, names[0], 1, 1, (), spec.train.steps, 15.0, 600.0, 0.0)
    leader.set_members([FleetHost(m.Member(x, "192.0.2.1:1", bytes(32))) for x in names], 0.0)
    tables = dict.fromkeys(names, m.Table(m.Serial(), 0))
    leaves, times, sent = defaultdict(list), defaultdict(list), []

    @contextmanager
    def timed(what: str) -> Iterator[None]:
        began = time.process_time()
        yield
        times[what].append(time.process_time() - began)

    for now in range(1, rounds + 1):
        with timed("advance"):
            leader.advance(now)
        with timed("every host's table, encoded"):
            encoded = [msgpack.encode(leader.table_for(name)) for name in names]
        sent.append(sum(map(len, encoded)))
        reports = []
        for name, data in zip(names, encoded, strict=True):
            tables[name] = msgpack.decode(data, type=m.Table).after(tables[name])
            leaves[name] += tables[name].claims
            reports.append(msgpack.encode(report_of(name, now, tables[name], leaves[name])))
        with timed("every host's report, decoded"):
            for name, data in zip(names, reports, strict=True):
                leader.on_report(name, msgpack.decode(data, type=m.Report), now)
    print(f"{hosts} hosts, {len(tables[names[0]].roster.owners)} shards, {batch} leaves")
    for what, seconds in times.items():
        print(f"{what}: {median(seconds) * 1e3:.1f} ms, at most {max(seconds) * 1e3:.1f}")
    print(f"a round of tables: {median(sent) / 1e6:.2f} MB, at most {max(sent) / 1e6:.2f}")


if __name__ == "__main__":
    main()
