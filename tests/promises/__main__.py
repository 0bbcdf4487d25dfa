"""Records real jobs under faults, and checks each record against the documented promises.

Needs root for network namespaces and a loop device, and `minio` on PATH. A large job needs up to
8 GB of its store. Exits with 1 if a promise is broken.
"""

import gzip
import json
import sys
import tempfile
from pathlib import Path

import click

from tests.promises.backups import Backups
from tests.promises.check import broken_promises, summary
from tests.promises.everything import Everything
from tests.promises.feeding import Feeding
from tests.promises.fleet import Fleet
from tests.promises.hardships import Hardships
from tests.promises.jobs import LARGE_JOBS
from tests.promises.miscomputing import Miscomputing
from tests.promises.outliving import on_the_fleets_step
from tests.promises.scratch import Scratch
from tests.promises.steering import Steering
from tests.promises.stores import STORES
from tests.promises.storm import CONDITIONS
from tests.promises.troubles import Troubles
from tests.promises.upgrading import Upgrading

KINDS = {"troubles": Troubles, "wrong": Miscomputing, "scratch": Scratch, "steering": Steering}
KINDS |= {"backups": Backups, "feed": Feeding, "hardships": Hardships, "everything": Everything}


def keep(record, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    with gzip.open(path, "wt", compresslevel=1) as file:
        json.dump(record, file)
    print(f"The record is in {path}.", flush=True)


@click.command(help=__doc__)
@click.option("--seed", default=0)
@click.option("--minutes", default=6.0, help="Shared between the stores.")
@click.option("--store", "stores", multiple=True, type=click.Choice(STORES))
@click.option("--large", type=click.Choice(list(LARGE_JOBS)), help="[default: a small job]")
@click.option("--troubles", "kind", flag_value="troubles", help="Bad hosts, copies and readers.")
@click.option("--wrong", "kind", flag_value="wrong", help="One machine computes wrongly.")
@click.option("--scratch", "kind", flag_value="scratch", help="Local disks fail. Not on a bucket.")
@click.option("--steering", "kind", flag_value="steering", help="Amendments, and aimed faults.")
@click.option("--sums/--no-sums", default=None, help="Save integer sums. [default: by the seed]")
@click.option(
    "--backups", "kind", flag_value="backups", help="Backups, mixed copies and `recover`."
)
@click.option("--feed", "kind", flag_value="feed", help="A run that learns from its own samples.")
@click.option("--hardships", "kind", flag_value="hardships", help="A fleet's hard cases.")
@click.option("--everything", "kind", flag_value="everything", help="Those, with a wrong machine.")
@click.option("--fleet", is_flag=True, help="The hosts take the fleet's step.")
@click.option("--no-delay", is_flag=True, help="The job takes AdamW, with no delay.")
@click.option("--upgrade-from", type=Path, help="A folder with the release that begins the run.")
@click.option("--with", "conditions", multiple=True, type=click.Choice(CONDITIONS))
@click.option("--round", "rounds", multiple=True, help="A round to play before the random ones.")
@click.option("--timeout", default=4.0, help="The jobs' cluster.timeout.")
@click.option("--records", type=Path, help="A folder to keep the records in. [default: if broken]")
def main(seed, minutes, stores, large, kind, sums, fleet, upgrade_from, **more):
    conditions, rounds, timeout, records = (
        more[name] for name in ("conditions", "rounds", "timeout", "records")
    )
    stores, failed = stores or STORES, False
    for index, store in enumerate(stores):
        with tempfile.TemporaryDirectory() as folder:
            make = Upgrading if upgrade_from else KINDS.get(kind, Fleet)
            make = on_the_fleets_step(make) if fleet else make
            make = type(make.__name__, (make,), {"has_delay": not more["no_delay"]})
            storm = make(Path(folder), seed + index, store, timeout, large)
            storm.conditions, storm.release = conditions, upgrade_from
            storm.settings |= {} if sums is None else {"checkpoint.sums": sums}
            record = storm.run(60 * minutes / len(stores), rounds)
        name = f"{store}-{seed + index}.json.gz"
        if records:
            keep(record, records / name)
        broken = broken_promises(record)
        print(summary(record), *broken[:30], f"{len(broken)} broken promises.", sep="\n")
        if broken and not records:
            keep(record, Path(tempfile.mkdtemp(), name))
        failed |= bool(broken)
    sys.exit(failed)


if __name__ == "__main__":
    main()
