"""Says where a fleet's time went, in calm steps and through its changes.

FILES are those of `benchmarks.network.shares`. The hosts must have had this folder's `hook` on
PYTHONPATH, and clocks that agree.
"""

from collections.abc import Sequence
from pathlib import Path

import click

from benchmarks.network.shares import FILE, Measurements
from benchmarks.timeline.hosts import read_hosts
from benchmarks.timeline.report import Timeline


@click.command(help=__doc__)
@click.argument("files", nargs=-1, required=True, type=FILE)
def main(files: Sequence[Path]) -> None:
    account = Measurements(files).account()
    steps = [record.step for record in account.records]
    timeline = Timeline(list(read_hosts(files)), dict(zip(steps, account.ends, strict=True)))
    for title, places in (("Calm", account.calm()), ("Through changes", account.churn())):
        if places:
            seconds = sum(map(account.seconds, places))
            limit = f", where the solo rates allow {seconds * account.share(places):.0f}"
            print(f"\n{title}: {len(places)} steps took {seconds:.0f} s{limit}.\n")
            print("\n".join(timeline.describe([steps[place] for place in places])))


if __name__ == "__main__":
    main()
