"""Times one job in lockstep, in the fleet's step with each leaf alone, and with parcels.

    python journal/experiments/parcels.py DIM LAYERS SEQ BATCH [--uneven] [--set KEY=VALUE]...

Each host has one core. The ways take turns, and must give the same digests.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.network.target import TICKS, ticks_of
from samebits import cli
from samebits.fleet import choice
from samebits.fleet.host.outbox import Outbox
from tests.fleet import switch
from tests.processes import descendants

WARM_STEPS, VOCAB, ROWS = 3, 4096, 4096
JOB = """
model = {{kind="llama", dim={0}, layers={1}, heads=4, kv_heads=2, ffn={4}, vocab=4096}}
data = {{kind="tokens", files="tokens.npy", mask="mask.npy", seq={2}}}
train = {{steps=1000, batch={3}, precision="int8-full", gradients="integer", delay=1}}
optimizer = {{kind="muon", lr=3e-4}}
layout = {{tp=1}}
"""


def train(way, folder, *words):
    def discard(outbox, parcel, real=Outbox.discard):
        nbytes = sum(part.size for kept in parcel.frames for part in kept.frame.parts)
        if parcel.frames and parcel.id.step > WARM_STEPS:
            with Path(folder, "frames").open("a") as file:
                print(len(parcel.frames[0].frame.terms), nbytes, file=file)
        real(outbox, parcel)

    switch.turn_on()
    Outbox.discard, choose = discard, choice.choose_shape
    if way == "lockstep":
        choice.FEWEST_HOSTS = 1 << 30
    if way == "alone":
        choice.choose_shape = lambda *each: replace(choose(*each), has_sum=False)
    cli.main(words)


def cpu_seconds(pid):
    used = Counter()
    for each, name in descendants(pid).items():
        used["ranks" if "rank" in name else "rest"] += ticks_of(Path(f"/proc/{each}")) / TICKS
    return used


def timed(way, folder, hosts, steps, batch, seq, sets):
    last, marks, digests = WARM_STEPS + steps, {}, []
    words = "train", folder / "job.toml", f"--hosts={hosts}", f"--ranks={hosts}", *sets
    (frames := folder / "frames").write_text("")
    with tempfile.TemporaryDirectory(dir=folder) as run:
        line = sys.executable, __file__, "as", way, folder, *words, "--run", run
        job = subprocess.Popen([*line, f"--until={last + 1}"], stdout=subprocess.PIPE, text=True)
        for text in job.stdout:
            if text.startswith("step "):
                marks[int(text.split()[1].split("/")[0])] = time.monotonic(), cpu_seconds(job.pid)
                digests.append(text.split("digest")[1].split()[0])
        job.wait()
    first, last = (min(x for x in marks if x >= at) for at in (WARM_STEPS, last))
    (began, before), (ended, after) = marks[first], marks[last]
    leaves = (last - first) * batch
    parcels = np.array(frames.read_text().split() or [1, 0], int).reshape(-1, 2)
    each, nbytes = parcels.sum(0) / [len(parcels), parcels[:, 0].sum()]
    ranks, rest = (1000 * (after[x] - before[x]) / leaves for x in ("ranks", "rest"))
    idle = 1000 * hosts * (ended - began) / leaves - ranks - rest
    print(
        f"{way:9} {leaves * seq / (ended - began):7,.0f} positions/s; "
        f"a step {(ended - began) / (last - first):5.2f} s; "
        f"a leaf: ranks {ranks:5.1f} ms, the rest {rest:5.1f}, idle {idle:5.1f}; "
        f"{nbytes / 1e6:5.2f} MB; "
        f"{each:4.1f} leaves a parcel; {digests[-1]}",
        flush=True,
    )


@click.command(help=__doc__)
@click.argument("sizes", nargs=4, type=int)
@click.option("--uneven", is_flag=True, help="Rows end in padding, and most are short.")
@click.option("--hosts", default=len(os.sched_getaffinity(0)))
@click.option("--steps", default=6)
@click.option("--rounds", default=1)
@click.option("--ways", default="lockstep,alone,parcels")
@click.option("--set", "sets", multiple=True)
def main(sizes, uneven, hosts, steps, rounds, ways, sets):
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that the hosts are forks, with the patches
    dim, _, seq, batch = sizes
    random = np.random.default_rng(sum(sizes))
    lengths = seq * np.clip(random.lognormal(-0.9, 0.8, (ROWS, 1)), 0.05, 1) if uneven else seq
    mask = np.broadcast_to(np.arange(seq) < lengths, (ROWS, seq))
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        np.save(folder / "tokens.npy", (random.zipf(1.2, ROWS * seq) % VOCAB).astype(np.uint16))
        np.save(folder / "mask.npy", mask.reshape(-1))
        (folder / "job.toml").write_text(JOB.format(*sizes, dim * 11 // 4))
        for way in ways.split(",") * rounds:
            timed(way, folder, hosts, steps, batch, seq, [f"--set={each}" for each in sets])


if __name__ == "__main__":
    train(*sys.argv[2:]) if sys.argv[1:2] == ["as"] else main()
