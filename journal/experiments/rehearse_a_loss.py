"""A host's loss on one machine, at a fifth of the 2B job's bytes a host and a fifth of its rates.

Run it as root from the repository, with MinIO on PATH. `--python` picks the release.
"""

import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import click

from benchmarks.watch import family, memory
from tests.cluster.network import Network
from tests.store.servers import PASSWORD, USER, environment_for

JOB = "model.dim=1024 model.layers=12 model.heads=16 model.ffn=2816 data.seq=128 train.batch=14"
JOB += " train.precision=int8 train.gradients=bf16 checkpoint.every=2"
# The layout is chosen for a host of this much memory.
HOST = """
import runpy, sys
from samebits.system import machine
gib = float(sys.argv.pop(1))
machine.available_memory = lambda: int(gib * 2**30)
runpy.run_path("benchmarks/network/target.py", run_name="__main__")
"""


def cap(network, host, mbit, queue_ms, inward=True):
    bucket = f"root tbf rate {mbit}mbit burst 256kb latency {queue_ms}ms".split()
    for where, device in [(host, "eth0"), ("hub", f"port{host}")][: 1 + inward]:
        command = ["tc", "qdisc", "replace", "dev", device, *bucket]
        subprocess.run([*network.inside(where), *command], check=True)


def evict(pid):
    """As if memory had been short: the held copies must come from the disk."""
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            if (name := os.readlink(link)).endswith("(deleted)") and "memfd" not in name:
                with link.open("rb") as file:
                    os.fsync(file.fileno())
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def keep_evicting(hosts, until):
    servers = [pid for host in hosts for pid in family(host.pid)]
    servers = [pid for pid in servers if Path(f"/proc/{pid}/comm").read_text() == "sb-forks\n"]
    while not until.wait(0.1):
        for pid in servers:
            with suppress(OSError):
                evict(pid)


@click.command(help=__doc__)
@click.option("--python", default=sys.executable)
@click.option("--hosts", "count", default=8)
@click.option("--gib", default=1.5)
@click.option("--evicted", is_flag=True)
@click.option("--in-memory", is_flag=True, help="As on hosts with no local disk.")
@click.option("--queue-ms", default=100)
@click.option("--victim", default=7, help="The first and the last are the worst to lose.")
@click.option("--tcp", help="A congestion control, in place of the system's.")
@click.option(
    "--until", default=3, help="The step after the loss at which to stop, or 0 for the load."
)
@click.option("--set", "overrides", multiple=True)
def main(python, count, gib, evicted, in_memory, queue_ms, victim, tcp, until, overrides):
    with tempfile.TemporaryDirectory() as name, Network(folder := Path(name), count + 1) as network:

        def start(host, *line, **more):
            process = subprocess.Popen([*network.inside(host), *map(str, line)], **more)
            network.enter_context(process)
            network.callback(process.kill)
            return process

        for host in range(count) if tcp else ():
            start(host, *f"ip route change 192.0.2.0/24 dev eth0 congctl {tcp}".split()).wait()
        (folder / "data/runs").mkdir(parents=True)
        server = f"{network.ip(count)}:9000"
        keys = {"MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": PASSWORD, "MINIO_UPDATE": "off"}
        keys |= {"HOME": name, "PATH": os.environ["PATH"]}
        ports = f"--address={server}", f"--console-address={network.ip(count)}:9001"
        hosts_file = folder / f"hosts-{count}"
        hosts_file.write_text(f"{hosts_file.read_text()}127.0.0.1 localhost\n")
        minio = start(
            count,
            "minio",
            "server",
            "--quiet",
            *ports,
            folder / "data",
            env=keys,
            stderr=subprocess.DEVNULL,
        )
        time.sleep(2)
        if minio.poll() is not None:
            raise SystemExit("MinIO didn't start.")
        env = os.environ | environment_for(9000)
        env |= {"AWS_ENDPOINT_URL": f"http://{server}", "NO_PROXY": network.ip(count)}
        env |= {"TMPDIR": f"{name}/missing"} if in_memory else {}
        line = [python, "-c", HOST, gib, "--run=s3://runs/a", "--ranks=2", "--until=99"]
        line += [f"--min-hosts={count - 1}", *(f"--set={x}" for x in [*JOB.split(), *overrides])]
        hosts = []
        for host in range(count):
            output = subprocess.DEVNULL if host else subprocess.PIPE
            die = ["--die"] * (host == victim)
            hosts.append(start(host, *line, *die, env=env, stdout=output))
        smaller, lost = False, threading.Event()
        for text in hosts[0].stdout:
            event = json.loads(text)
            if event["event"] == "Started" and len(event["hosts"]) == count:
                smaller = None
            elif event["event"] == "Started" and smaller is None:
                smaller = True
                lost.set()
            for key in {"hosts", "compute", "loss", "grad_norm", "lr", "tokens"} & event.keys():
                del event[key]
            if event["event"] == "StepRecord":
                event = {
                    "step": event["step"],
                    "at": event["at"],
                    "mib": memory(hosts[0].pid) >> 20,
                }
            if event.get("step") == 2 and "mib" in event and not smaller:
                cap(network, count, 800, queue_ms, inward=False)
                for host in range(count):
                    cap(network, host, 480, queue_ms)
                if evicted:
                    threading.Thread(target=keep_evicting, args=(hosts, lost), daemon=True).start()
            print(event, flush=True)
            if smaller and (str(until) in event.get("steps", {}) if until else "text" in event):
                break


if __name__ == "__main__":
    main()
