"""`tests.cluster.hooked` with the fleet's step turned on, and with places and faults of its own.

A file named `shape` has fields of `Shape` in JSON, for every host. A file whose name ends in a
session's id is for that host alone.
"""

import errno
import json
import os
import socket
import sys
import time
from pathlib import Path

from tests.cluster import hooked  # first, since it sets the environment

# isort: split
import numpy as np
from msgspec.structs import replace

from samebits.api import training
from samebits.cli import main
from samebits.cluster.host import launch
from samebits.cluster.protocol.gatherer import Gatherer
from samebits.fleet import choice
from samebits.fleet.compute.rank import ComputeRank
from samebits.fleet.compute.stream import Stream
from samebits.fleet.host import early_differences
from samebits.fleet.host.early_differences import EarlyDifferences
from samebits.fleet.host.outbox import Outbox
from samebits.fleet.host.passes import Passes
from samebits.fleet.host.reports import Reports
from samebits.fleet.host.weights import WorkingCopies
from samebits.job import Job
from samebits.system.local_disk import SpillFile
from samebits.transport.addresses import address_of
from samebits.transport.peers import Peers
from tests.fleet import switch


def install(traps):
    def own(name):
        return traps / f"{name}.{os.getsid(0)}"

    def takes(name):
        """Once, for this host."""
        is_there = own(name).exists()
        own(name).unlink(missing_ok=True)
        return is_there

    def choose_shape(*arguments, real=choice.choose_shape):
        fields = json.loads((traps / "shape").read_text()) if (traps / "shape").exists() else {}
        return replace(real(*arguments), **fields)

    def place(gatherer, pongs, resizing, real=Gatherer._place):
        """The file `begin with` has the number of hosts that the first generation waits for."""
        trap = traps / "begin with"
        if resizing or not trap.exists() or len(pongs) >= int(trap.read_text()):
            real(gatherer, pongs, resizing)

    def begin_reading(copies, step, real=WorkingCopies.begin_reading):
        copy = real(copies, step)
        if copy is not None and (traps / "note steps").exists():
            (traps / f"began step.{step}").touch()
        if copy is not None and takes("flip masters" if step < 0 else "flip weights"):
            copies._shards[-1].rows[copy].weights.reshape(-1).view(np.uint8)[-2] ^= 64
        return copy

    def score(rank, order, real=ComputeRank._score):
        """While the file `halt scores` exists, every pass stops after its first leaves."""
        while order.leaf > 2 and (traps / "halt scores").exists():
            own("scores are halted").touch()
            time.sleep(0.01)
        return real(rank, order)

    def add(outbox, parcel, frame, payload, real=Outbox.add):
        if takes("flip frame"):
            payload = bytearray(payload)
            payload[0] ^= 1
        real(outbox, parcel, frame, payload)

    def take(passes, claim, real=Passes._take):
        """With the file `overlap`, a backup of the next parcel's first leaf precedes each."""
        if claim.count > 1:
            (traps / "a parcel").touch()
            if (traps / "overlap").exists():
                real(passes, replace(claim, leaf=claim.leaf + claim.count, count=1))
        real(passes, claim)

    def lose(outbox, kept, real=Outbox._lose):
        (traps / "a parcel was lost").touch()
        real(outbox, kept)

    def begin_leaf(stream, order, *more, real=Stream.begin_leaf):
        """With the file `linger`, a host stays in the middle of a parcel until that is cut."""
        while order.earlier and not order.is_last and own("linger").exists():
            own("lingers").touch()
            time.sleep(0.01)
        real(stream, order, *more)

    def cut_short(passes, real=Passes.cut_short):
        real(passes)
        takes("linger")

    def send_sums(stream, real=Stream.send_sums):
        own("cut short").touch()
        real(stream)

    def append(file, data, real=SpillFile.append):
        fault = (traps / "disk").read_text() if (traps / "disk").exists() else ""
        (traps / "disk was used").touch()
        if fault == "full":
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        if fault == "hangs":
            time.sleep(1e6)
        return real(file, memoryview(bytes(len(data))) if fault == "wrong" else data)

    def tick(peers, real=Peers._tick):
        """What this host sends to the one that its file `cut` names reaches nobody."""
        name = own("cut").read_text() if own("cut").exists() else ""
        if name in peers._members:
            peers.hole = getattr(peers, "hole", None) or socket.create_server(("127.0.0.1", 0))
            key = peers._members[name][1]
            peers.set_members(peers._members | {name: (address_of(peers.hole), key)})
        real(peers)

    def on_difference(early, sent, payload, real=EarlyDifferences.on_difference):
        if sent.pass_on:
            (traps / "passed on").touch()
        real(early, sent, payload)

    def start_late(rank, *arguments, real=ComputeRank.__init__):
        time.sleep(2)
        own("a rank has started").touch()
        real(rank, *arguments)

    def report(reports, real=Reports._report):
        if not own("a rank has started").exists():
            (traps / "an early report").touch()
        real(reports)

    def hold_out(job, sets, real=Job.hold_out):
        job._spec = replace(job._spec, uncapped_sums=False)
        real(job, sets)

    hooked.install(traps)
    Gatherer._place = place
    if not (traps / "lockstep").exists():
        switch.turn_on()
    if (traps / "no backups").exists():
        switch.give_no_backups()
    if (traps / "small trees").exists():
        early_differences.BRANCHES, EarlyDifferences.on_difference = 1, on_difference
    if (traps / "late ranks").exists():
        ComputeRank.__init__, Reports._report = start_late, report
    if (traps / "capped sums").exists():  # as release 0.6.0 began its runs
        Job.hold_out = hold_out
    # A notice starts a thread, so the hosts would be new interpreters, without these hooks.
    training.kept_flaws = lambda *_: None
    if (traps / "trust the last checkpoint").exists():  # Its check starts threads too.
        launch.damage_at_the_end = lambda *_: {}
    choice.choose_shape, WorkingCopies.begin_reading = choose_shape, begin_reading
    Outbox.add, SpillFile.append, Peers._tick = add, append, tick
    ComputeRank._score, Passes._take, Outbox._lose = score, take, lose
    Stream.begin_leaf, Stream.send_sums, Passes.cut_short = begin_leaf, send_sums, cut_short


if __name__ == "__main__":
    install(Path(sys.argv[1]))
    main(sys.argv[2:])
