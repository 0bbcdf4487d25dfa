"""Measures one full-sized pipeline stage's memory on a real host, beside the planner's figure.

    python journal/experiments/stage_memory.py FOLDER first|middle|last [NAME=NUMBER ...]

The other stages are made tiny, so that all fit on one machine. The job saves in full and by
increments, and scores held-out rows. Then a rank is killed, and later the largest host is replaced.
Each host is told that it has 31 GiB, less what it uses.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from stage_passes import used_by

import samebits
from benchmarks.watch import family
from samebits import nn
from samebits.config import Optimizer, Train
from samebits.graph.cuts import Cuts
from samebits.layout.layout import Layout, StageLayout
from samebits.models.llama import Llama, LlamaConfig
from samebits.planning.costs import CostModel

GIB, TINY = 2**30, 256
FOLDER, WHICH = Path(sys.argv[1]), sys.argv[2]
GIVEN = {"dim": 4096, "vocab": 128256, "seq": 2048, "layers": 2, "slots": 4, "recompute": 0}
GIVEN |= {"batch": 2, "muon": 1, "hosts": 1, "host": -1, "steps": 7}
GIVEN |= {name: json.loads(value) for name, value in (x.split("=") for x in sys.argv[3:])}
# A host's agent is a fresh interpreter, so this is its sitecustomize.py.
PATCHES = """
import os, pathlib
from samebits.cluster.host import process
from samebits.layout.layout import Layout, StageLayout
from samebits.system import machine
used = pathlib.Path(os.environ["USED"])
process.choose_layout = lambda *_, **__: {layout!r}
process.socket.gethostname = lambda: used.name
machine.available_memory = lambda: (31 << 30) - int(used.read_text() or 0)
"""


def job():
    dim, middle = GIVEN["dim"], WHICH == "middle"
    inputs, outputs = (GIVEN["vocab"] if each == WHICH else TINY for each in ("first", "last"))
    shape = {"layers": GIVEN["layers"], "heads": 32, "kv_heads": 8, "ffn": 14336}
    if not middle:
        shape = {"layers": 1, "heads": 8, "kv_heads": 8, "head_dim": 16, "ffn": 128}
    model = Llama(LlamaConfig(dim=dim, vocab=inputs, **shape))
    model.head = nn.ColumnLinear(dim, outputs, bias=False, init=nn.normal(0.02), padded=True)

    def rows(seed):
        draw = np.random.default_rng(seed).integers
        size = 64, GIVEN["seq"]
        return samebits.data.Arrays(
            inputs=draw(inputs, size=size), targets=draw(outputs, size=size)
        )

    train = Train(
        steps=100, batch=GIVEN["batch"], precision="int8", gradients="integer", delay=GIVEN["muon"]
    )
    optimizer = Optimizer("muon" if GIVEN["muon"] else "adamw", lr=3e-4)
    return samebits.Job(model, rows(0), train, optimizer, held_out=rows(1))


def layout_for(graph):
    """Returns it, and the hosts of the measured stage."""
    legal = list(Cuts(graph).legal)
    head = next(node for node in legal if graph.nodes[node].layer == "norm")
    nodes, counts = {
        "first": ([0, legal[0]], [GIVEN["hosts"], 1]),
        "middle": ([0, legal[0], head], [1, GIVEN["hosts"], 1]),
        "last": ([0, head], [1, GIVEN["hosts"]]),
    }[WHICH]
    stages, measured = [], int(WHICH != "first")
    for at, node in enumerate(nodes):
        hosts = tuple(range(sum(counts[:at]), sum(counts[: at + 1])))
        slots = 1 if node == nodes[-1] else GIVEN["slots"]
        stages.append(StageLayout(node, hosts, slots, float(GIVEN["recompute"] * (at == measured))))
    count = sum(counts)
    layout = Layout((8,) * count, 8, (1,) * count, 1, save_bytes=0, stages=tuple(stages))
    return layout, stages[measured].hosts


def be_host(index):
    made = job()
    settings = ["eval.every=2", "eval.batches=1", "eval.norms_every=2", "cluster.timeout=60"]
    hosts = len(layout_for(made.spec.graph)[0].ranks)

    def say(news):
        print(str(news)[:300], flush=True)

    samebits.join(
        made,
        FOLDER / "run",
        ranks=8,
        min_hosts=hosts,
        address=f"127.0.0.{index + 1}",
        until=GIVEN["steps"],
        overrides=settings,
        on_step=lambda record: say(f"step {record.step} took {record.seconds:.0f} s"),
        on_event=say,
    )


def main():
    shutil.rmtree(FOLDER, ignore_errors=True)
    FOLDER.mkdir()
    spec = job().spec
    layout, measured = layout_for(spec.graph)
    planned = CostModel(spec, layout).memory(measured[0])
    print(sys.argv[2:], f"planned {planned.total / GIB:.2f} GiB:", flush=True)
    print({name: round(size / GIB, 2) for name, size in planned._asdict().items()}, flush=True)

    (FOLDER / "sitecustomize.py").write_text(PATCHES.format(layout=layout))
    paths = f"{FOLDER}:{Path(__file__).parents[2]}"

    def start(index):
        (FOLDER / f"used{index}").write_text("0")
        with (FOLDER / f"log{index}").open("a") as log:
            command = [sys.executable, *sys.argv, f"host={index}"]
            env = os.environ | {"PYTHONPATH": paths, "USED": str(FOLDER / f"used{index}")}
            return subprocess.Popen(command, stdout=log, stderr=log, env=env)

    def kill(pids):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    hosts = [start(index) for index in range(len(layout.ranks))]
    other = next(index for index in range(len(hosts)) if index not in measured)
    faults = {2: "a rank is killed", GIVEN["steps"] - 2: "the host is replaced"}
    step, peak, since = 0, (0, 0), time.monotonic()
    try:
        while any(host.poll() is None for host in hosts):
            time.sleep(0.5)
            used = [used_by(family(host.pid)) for host in hosts]
            if sum(map(sum, used)) > 30 * GIB:
                raise SystemExit(f"Over 30 GiB: {used}")
            for index, parts in enumerate(used):
                (FOLDER / f"used{index}").write_text(str(sum(parts)))
            peak = max(peak, *used, key=sum)  # A killed rank makes the hosts change places.
            largest = used.index(max(used, key=sum))
            done = re.findall(
                r"^step (\d+) took", (FOLDER / f"log{other}").read_text(), re.MULTILINE
            )
            if done and int(done[-1]) > step:
                step, took = int(done[-1]), time.monotonic() - since
                sizes = f"{sum(peak) / GIB:.2f} GiB, of which {peak[0] / GIB:.2f} private"
                print(f"to step {step}, {took:.0f} s: {sizes}", flush=True)
                peak, since = (0, 0), time.monotonic()
            if step in faults and time.monotonic() > since + 3:
                print(fault := faults.pop(step), flush=True)
                if fault == "a rank is killed":
                    kill(family(hosts[other].pid)[-1:])
                else:
                    kill(family(hosts[largest].pid))
                    hosts[largest].wait()
                    hosts[largest] = start(largest)
        print(f"to the end: {sum(peak) / GIB:.2f} GiB", [host.returncode for host in hosts])
    finally:
        kill(pid for host in hosts if host.poll() is None for pid in family(host.pid))
        shutil.rmtree(FOLDER / "run", ignore_errors=True)


if __name__ == "__main__":
    main() if GIVEN["host"] < 0 else be_host(GIVEN["host"])
