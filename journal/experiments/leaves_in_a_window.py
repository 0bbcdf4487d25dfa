"""A fleet's delivered share between two moments, counting each leaf for its part that lies there.

python journal/experiments/leaves_in_a_window.py FOLDER FROM:TO...

FOLDER has the outputs of `benchmarks.network.target`. The moments are seconds after the launch.
With the delay two steps overlap, so a few steps' commits alone can flatter the share.
"""

import sys
from collections import Counter
from pathlib import Path

from benchmarks.network.shares import Measurements
from benchmarks.timeline.hosts import read_hosts

paths = sorted(Path(sys.argv[1]).rglob("*.out"))
found, hosts = Measurements(paths), list(read_hosts(paths))
launch = min(host.samples[0]["time"] for host in hosts)
commits = {step: at for each in found.generations.values() for step, at in each.ends.items()}
print("commits", {step: round(at - launch) for step, at in sorted(commits.items())})

copies = {}
for host in hosts:
    for leaf in host.leaves:
        if (leaf.step, leaf.number) not in host.dropped:
            copies.setdefault((leaf.step, leaf.number), []).append((host, leaf))
# A host that was taken before the commit may have gone with the frames, so a later copy counts.
counted = [
    min(each, key=lambda x: (x[0].life.taken < commits.get(step, 1e99), x[1].ended))[1]
    for (step, _), each in copies.items()
    if step in commits
]
print("computed", Counter(leaf.step for host in hosts for leaf in host.leaves))
print("dropped", Counter(step for host in hosts for step, _ in host.dropped))

for window in sys.argv[2:]:
    first, last = (launch + float(each) for each in window.split(":"))
    alive = [max(0, min(x.life.taken, last) - max(x.life.comes, first)) for x in hosts]
    solo = sum(each * found.rate(host.machine) for host, each in zip(hosts, alive, strict=True))
    rows = sum(
        max(0, min(x.ended, last) - max(x.began, first)) / (x.ended - x.began) for x in counted
    )
    seconds = last - first
    print(
        f"{window}: {sum(alive) / seconds:.1f} hosts, {rows / solo:.1%}, "
        f"{rows / seconds:.4f} rows/s"
    )
