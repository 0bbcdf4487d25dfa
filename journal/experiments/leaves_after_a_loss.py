"""Counts the leaves that a silent loss has survivors compute again, in the 9B job's proportions.

    python journal/experiments/leaves_after_a_loss.py FOLDER LOSSES

Eight real hosts take 16 leaves a step. A leaf is stretched to 6 s, of which backward has four. The
disk has 3.1 leaves' frames, of which a state takes 0.94 and the differences up to 0.8. The store
takes a whole fleet's totals in a twelfth of a leaf's time. Run it under each source's PYTHONPATH.
"""

import os
import random
import signal
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that all processes are forks, with the hooks

HOSTS, FORWARD, BACKWARD = 8, 2.0, 4.0
JOB = {
    "model.dim": 256,
    "model.layers": 6,
    "model.ffn": 768,
    "model.heads": 4,
    "model.kv_heads": 4,
    "data.seq": 64,
    "train.batch": 2 * HOSTS,
    "train.gradients": "integer",
    "train.delay": 1,
    "train.precision": "int8",
    "optimizer.kind": "muon",
    "checkpoint.sums": "true",
    "checkpoint.every": 1000,
    "cluster.spot_checks": 0,
}
VALUES = 5_250_000
FRAMES = int(os.environ.get("FRAMES", 0.5 * VALUES))  # a leaf's bytes
DIFFERENCES = int(0.8 * FRAMES)
SMALLER = 0.94 * FRAMES / (16 * VALUES / HOSTS)  # States count as if there were 32 hosts.


def host(folder: Path) -> None:
    from msgspec.structs import replace

    from samebits.api import training
    from samebits.cli import main
    from samebits.fleet import choice
    from samebits.fleet.compute.orders import Piece
    from samebits.fleet.compute.rank import ComputeRank
    from samebits.fleet.host import disk_shares
    from samebits.fleet.host.memory import Memory
    from samebits.fleet.host.outbox import Outbox
    from samebits.fleet.host.saved_totals import SavedTotals
    from samebits.optim.state_shards import shards_of

    def note(*words: object) -> None:
        with (folder / "notes").open("a") as file:
            print(time.time(), os.getsid(0), *words, file=file)

    def run(rank, order, real=ComputeRank._run):
        note("begin", order.step, order.leaf)
        rank.number, rank.sizes = order.number, [x.size for x in shards_of(rank._job.spec)]
        for _ in range(20):
            wait(rank, FORWARD / 20)
        result = real(rank, order)
        note("end", order.step, order.leaf)
        return result

    def wait(rank, seconds):
        from samebits.fleet.compute.memory import ABANDONED

        time.sleep(seconds * (rank._counters.get(ABANDONED) != rank.number))

    def send(rank, message, code=b"", real=ComputeRank._send):
        if isinstance(message, Piece):
            wait(rank, BACKWARD * rank.sizes[message.shard] / VALUES)
        real(rank, message, code)

    def write(saved, total, real=SavedTotals.write):
        note("save", total.id.step, total.shard.size)
        time.sleep((FORWARD + BACKWARD) / 12 * HOSTS * total.shard.size / VALUES)
        real(saved, total)

    def add(outbox, parcel, frame, payload, real=Outbox.add):
        note("frame", frame.id.step, len(payload))
        real(outbox, parcel, frame, payload)

    def shape(*arguments, real=choice.choose_shape):
        lean = {"owner_bytes": 0, "spool_bytes": FRAMES // 8, "copies": 1, "has_sum": False}
        return replace(real(*arguments), disk_bytes=int(3.1 * FRAMES), capacity=None, **lean)

    def divide(shares, *arguments, real=disk_shares.DiskShares.__init__):
        real(shares, *arguments)
        shares._shape = replace(shares._shape, owner_bytes=int(0.36 * FRAMES))
        shares._sizes = [(int(SMALLER * values), state) for values, state in shares._sizes]

    choice.SLOW_LEAF_FLOPS = choice.FLOPS_A_VALUE = 0
    choice.choose_shape, training.kept_flaws = shape, lambda *_: None
    ComputeRank._run, ComputeRank._send, SavedTotals.write, Outbox.add = run, send, write, add
    disk_shares.DIFFERENCES, disk_shares.DiskShares.__init__ = DIFFERENCES, divide
    on_disk = Memory.on_disk.fget
    Memory.on_disk = property(lambda memory: int(SMALLER * on_disk(memory)))
    line = ["join", "tests/cluster/job.toml", "--run", str(folder / "run"), "--ranks=1"]
    line += ["--address=127.0.0.1", f"--min-hosts={HOSTS - 1}"]
    main([*line, *(f"--set={key}={value}" for key, value in JOB.items())])


def notes(folder: Path, kind: str) -> list[tuple[float, int, int, int]]:
    lines = (line.split() for line in (folder / "notes").read_text().splitlines())
    return [(float(x[0]), int(x[1]), int(x[3]), int(x[4])) for x in lines if x[2] == kind]


def drive(folder: Path, losses: int) -> None:
    def start() -> subprocess.Popen:
        with (folder / "output").open("a") as output:
            line = [sys.executable, __file__, folder]
            return subprocess.Popen(line, stdout=output, stderr=output, start_new_session=True)

    def reach(step: int) -> None:
        while f"step {step}/" not in (folder / "output").read_text():
            time.sleep(0.1)

    folder.mkdir()
    hosts, draw, step, kills = [start() for _ in range(HOSTS)], random.Random(0), 3, []
    try:
        for _ in range(losses):
            reach(step)
            time.sleep(draw.uniform(0, 2 * (FORWARD + BACKWARD)))
            lost = hosts.pop(draw.randrange(len(hosts)))
            os.killpg(lost.pid, signal.SIGKILL)
            kills.append((time.time(), lost.pid))
            hosts.append(start())
            step += 3
        reach(step)
    finally:
        for each in hosts:
            os.killpg(each.pid, signal.SIGKILL)
    report(folder, kills, step)


def report(folder: Path, kills: list[tuple[float, int]], last: int) -> None:
    """A leaf counts if a host that was never killed had begun it before the loss."""
    begun = defaultdict(list)
    for at, who, step, leaf in notes(folder, "begin"):
        begun[step, leaf].append((at, who))
    again = []
    for (at, lost), (until, _) in zip(kills, [*kills[1:], (time.time(), 0)], strict=True):
        theirs = (x for x in begun.values() if any(t < at and who != lost for t, who in x))
        again.append(sum(any(at < t < until for t, _ in x) for x in theirs))
    frames = sum(size for _, _, step, size in notes(folder, "frame") if step == 3) / (2 * HOSTS)
    saves = sum(size for _, _, step, size in notes(folder, "save") if 3 < step <= last)
    seconds = notes(folder, "end")[-1][0] - min(t for t, _ in begun[4, 0])
    print(f"survivors' leaves again: {again}, or {sum(again) / len(again):.1f} a loss")
    print(f"saves of all totals a step: {saves / VALUES / (last - 3):.1f}")
    print(f"a leaf's frames: {frames / FRAMES:.2f} of the plan; steps 4 on: {seconds:.0f} s")


if __name__ == "__main__":
    drive(Path(sys.argv[1]), int(sys.argv[2])) if sys.argv[2:] else host(Path(sys.argv[1]))
