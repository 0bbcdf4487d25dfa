"""Times a job on local hosts, on each step or with another release, and counts its CPU and bytes.

    unshare -n python journal/experiments/both_steps.py CONFIG WAY,WAY... [--set KEY=VALUE]...

A way is `fleet`, `lockstep`, `chosen`, or the path of another release's `samebits`.
Every way saves each step. The network namespace's loopback carries only this job.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import click

from tests.processes import descendants

SITES = {
    "fleet": "from tests.fleet import switch\nswitch.turn_on()",
    "lockstep": "from samebits.fleet import choice\nchoice.FEWEST_HOSTS = 1 << 30",
}
# On one machine, lockstep would send whole weights, and not code their differences.
AS_BETWEEN_MACHINES = """
from samebits.transport.mesh import Mesh
def begin(*args, real=Mesh.__init__, **options):
    real(*args, **options | {"loopback": False})
Mesh.__init__ = begin
"""


def used(hosts):
    """CPU seconds by kind of process and of thread, and the bytes sent."""
    found = Counter()
    for host in hosts:
        for pid, name in {host.pid: "agent", **descendants(host.pid)}.items():
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            kind = "ranks" if "rank" in name else "rest"
            found[kind] += (int(fields[11]) + int(fields[12])) / 100
            found["of it system"] += int(fields[12]) / 100
    found["MB"] = int(re.search(r"lo: *(\d+)", Path("/proc/net/dev").read_text())[1]) / 1e6
    found["seconds"] = time.monotonic()
    return found


def timed(config, way, hosts, first, last, sets):
    cores, marks, said = sorted(os.sched_getaffinity(0)), {}, ""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "sitecustomize.py").write_text(SITES.get(way, "") + AS_BETWEEN_MACHINES)
        paths = folder, Path(__file__).resolve().parents[2]
        env = os.environ | {"PYTHONPATH": folder if "/" in way else ":".join(map(str, paths))}
        words = [way if "/" in way else "samebits", "join", config, f"--run={folder}/run", *sets]
        words += ["--address=127.0.0.1", f"--min-hosts={hosts}", f"--until={last + 2}"]
        started = [
            subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores[host::hosts])), *words],
                env=env | {"OPENBLAS_NUM_THREADS": "1"},
                stdout=subprocess.DEVNULL if host else subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            for host in range(hosts)
        ]
        for text in started[0].stdout:
            said += text
            if (step := re.match(r"step +([\d,]+)", text)) and "digest" in text:
                marks[number := int(step[1])] = used(started)
                if number >= last:
                    break
        for host in started:
            for pid in [*descendants(host.pid), host.pid]:
                subprocess.run(["kill", "-9", str(pid)], stderr=subprocess.DEVNULL)
            host.wait()
    if max(marks, default=0) < last:
        sys.exit(said)
    first, last = (min(x for x in marks if x >= at) for at in (first, last))
    each = {name: (marks[last][name] - marks[first][name]) / (last - first) for name in marks[last]}
    seconds = each.pop("seconds")
    print(
        f"{way[:24]:9} {'fleet' if 'on the fleet' in said else 'lock '} {seconds:6.2f} s a step;",
        "a host:",
        ", ".join(f"{name} {value / hosts:.2f}" for name, value in each.items()),
        f"; step {last}: {text.split('digest')[1].split()[0]}",
        flush=True,
    )


@click.command(help=__doc__)
@click.argument("config")
@click.argument("ways")
@click.option("--hosts", default=4)
@click.option("--steps", nargs=2, default=(4, 10), help="Time from the one's end to the other's.")
@click.option("--set", "sets", multiple=True)
def main(config, ways, hosts, steps, sets):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for way in ways.split(","):
        timed(config, way, hosts, *steps, [f"--set={each}" for each in sets])


if __name__ == "__main__":
    main()
