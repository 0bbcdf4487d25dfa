"""Six hosts in two stages have a silent loss, a join and a notice. See lockstep-caches.md.

PYTHONPATH=. python journal/experiments/lockstep_caches/run.py WITHOUT [KEY=VALUE...]
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import samebits
from benchmarks.spot import fleet as spot
from samebits.store.log.entries import Generation, Steps
from samebits.system import machine

HOSTS, STEPS_AFTER = 6, 4
WEIGHTS_SECONDS, SAVE_SECONDS = 1.6, 12.5  # in the real fleet's proportions to a leaf
CONFIG = Path("benchmarks/spot/job.toml")
SETTINGS = ["model.dim=256", "model.layers=8", "model.ffn=704", "model.vocab=2048"]
SETTINGS += ["train.batch=24", "train.leaf_rows=2"]
SETTINGS += ["layout.stages=2", "cluster.timeout=4", *sys.argv[2:]]

os.environ["WITHOUT"], spot.QUICK_LEAVES = sys.argv[1], Path(__file__).parent.resolve()
sizes, cores = samebits.plan(CONFIG, hosts=HOSTS, ranks=HOSTS, overrides=SETTINGS), machine.cores()
rates = 2 * sizes.parameters / WEIGHTS_SECONDS, sizes.checkpoint_bytes / SAVE_SECONDS
line = [f"--config={CONFIG}", "--ranks=1", "--min-hosts=4", *(f"--set={x}" for x in SETTINGS)]


def wait_for_hosts(count):
    fleet.wait(lambda: (now := fleet.log.state.current) and len(now.hosts) == count, "the hosts")


def seconds_for(steps):
    began, goal = time.time(), fleet.log.state.step + steps
    fleet.wait(lambda: fleet.log.state.step >= goal, f"step {goal}")
    return time.time() - began


with (
    tempfile.TemporaryDirectory() as folder,
    spot.SpotFleet(Path(folder), HOSTS + 1, sys.executable, line, *rates) as fleet,
):
    for host in range(HOSTS):
        fleet.start(host, cores[host % len(cores)])
        time.sleep(0 if host else 5)  # so that host 0 leads
    wait_for_hosts(HOSTS)
    seconds_for(3)
    calm = seconds_for(4) / 4
    print(f"without {sys.argv[1]}: a calm step {calm:.1f} s")
    changes = [
        ("silent loss", lambda: fleet.take(HOSTS - 1), HOSTS - 1),
        ("join", lambda: fleet.start(HOSTS, cores[(HOSTS - 1) % len(cores)]), HOSTS),
        ("notice", lambda: fleet.warn(HOSTS - 2), HOSTS - 1),
    ]
    for name, change, hosts in changes:
        began, first = time.time(), fleet.log.state.step
        time.sleep(calm / 3)
        change()
        wait_for_hosts(hosts)
        seconds_for(STEPS_AFTER)
        steps, seconds = fleet.log.state.step - first, time.time() - began
        print(f"  {name}: {steps} steps in {seconds:.1f} s, {seconds - steps * calm:.1f} s lost")
    for record in fleet.log.history():
        if isinstance(entry := record.entry, Generation):
            began, steps = record.time, 0
            print(f"  generation {entry.number}: {entry.cause}")
        elif isinstance(entry, Steps):
            if load := entry.loading:
                sizes = [x.nbytes >> 20 for x in (load.own, load.peers, load.store)]
                print(f"    load {load.checked:.1f} s, passes by {load.computing:.1f}, MiB {sizes}")
            if steps < STEPS_AFTER <= (steps := steps + len(entry.records)):
                print(f"    {steps} steps by {record.time - began:.1f} s")
    print("  step 16:", fleet.log.steps()[15].digest[:12])
