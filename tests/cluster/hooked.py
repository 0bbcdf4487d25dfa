"""The command line, with places where a test can hold a process or make it fail.

Run as `python -m tests.cluster.hooked TRAPS ARGUMENTS...`. The first process to reach a place
whose name is a file in the folder TRAPS takes that file, and does what it says. A file
named PLACE.always stays, and is for every process. So is PLACE.ID, for the session with that id.
"""

import errno
import itertools
import os
import signal
import socket
import sys
import threading
import time
from contextlib import nullcontext
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # so that the ranks are forks, and inherit the hooks

from samebits.cli import main
from samebits.cluster.host import increments, shard_exchange
from samebits.cluster.host.state_exchange import StateExchange
from samebits.cluster.protocol import chain_tracker
from samebits.errors import Damaged
from samebits.job import Job
from samebits.optim import muon, optimizer
from samebits.results import held_out
from samebits.store.backends.directory import Directory
from samebits.training.compute.replica import Replica
from samebits.training.going_forward import GoingForward
from samebits.training.kept_memory import KeptMemory
from samebits.training.owned_state import OwnedState
from samebits.training.totals import STOP
from samebits.training.worker import Worker
from samebits.transport.mesh import Mesh
from samebits.userfiles import opened
from samebits.zero import held_directions
from samebits.zero.integer.accumulator import IntegerAccumulator
from samebits.zero.sharded_optimizer import ShardedOptimizer
from tests.fleet import switch
from tests.training.speeds import even_claims

PAUSE = 0.01  # in each batch: steps then take time, but hardly any CPU


def trickle(seconds):
    """As a store's client does in one long request."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        client = socket.create_connection(server.getsockname())
        with client, server.accept()[0] as served:
            for _ in range(int(10 * seconds)):
                served.sendall(bytes(4096))
                client.recv(4096, socket.MSG_WAITALL)
                time.sleep(0.1)


def fail(action, place):
    match action:
        case "raise":
            raise ZeroDivisionError(f"planted in {place}")
        case "misread":
            raise Damaged("A shard has the wrong checksum.")
        case "stale":
            with opened(Path(__file__)):
                raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))
        case "crash":
            os._exit(9)
        case "kill":
            os.kill(os.getpid(), signal.SIGKILL)
        case "hang":
            time.sleep(1e6)
        case _ if action.startswith("trickle "):
            trickle(float(action.split()[1]))
        case _ if action.startswith("sleep "):
            time.sleep(float(action.split()[1]))


def reach(traps, place):
    trap, sprung = traps / place, traps / f"{place}.sprung"
    for lasting in (traps / f"{place}.always", traps / f"{place}.{os.getsid(0)}"):
        if lasting.exists():
            fail(lasting.read_text(), place)
    try:
        action = trap.read_text()
        trap.rename(sprung)
    except FileNotFoundError:
        return
    held = str(sprung)
    (traps / f"{place}.pid").symlink_to(str(os.getpid()))
    if action != "hold":
        fail(action, place)
    while os.access(held, os.F_OK):  # No Python call, so that a held rank's stack ends here.
        time.sleep(0.01)


def slow_down_last_weights(trap):
    """The weights of the step that ranks stop at take as many seconds as the file `trap` says."""
    cut_if_due, send, lags = increments.IncrementWriter.cut_if_due, Mesh.send, {}

    def note_a_stop(writer, step, flags, must):
        if flags & STOP and trap.exists():
            lags[step] = float(trap.read_text())
        cut_if_due(writer, step, flags, must)

    def send_late(mesh, peer, step, op, *rest, **keywords):
        if step in lags and op.startswith("weights "):
            arguments = mesh, peer, step, op, *rest
            return threading.Timer(lags[step], send, arguments, keywords).start()
        return send(mesh, peer, step, op, *rest, **keywords)

    increments.IncrementWriter.cut_if_due, Mesh.send = note_a_stop, send_late


def hold_every_direction():
    """Otherwise a host gives up those that its disk is too slow for, and all but the latest."""
    hold = held_directions.HeldDirections.hold

    def hold_and_wait(held, *arguments):
        hold(held, *arguments)
        if held._writer:
            held._writer.join()

    held_directions.HeldDirections.hold = hold_and_wait
    held_directions.MOST_STEPS_FOR_BYTES = 500


def install(traps):
    def hook(owner, method, place_of):
        original = getattr(owner, method)

        def hooked(*arguments, **keywords):
            if place := place_of(*arguments, **keywords):
                reach(traps, place)
            return original(*arguments, **keywords)

        setattr(owner, method, hooked)

    def batch(job, step, leaves):
        time.sleep(PAUSE)
        if (traps / f"bad rows in step {step}").exists():
            fail("raise", "batch")
        if (traps / "crash").exists() and leaves.lo == 0:
            os._exit(9)
        return "batch"

    def create(directory, name, *_, **__):
        if "-sums/" in name:
            return "sums" if name.endswith(".shard") else "manifest of sums"
        if name.startswith("checkpoints/"):
            return "shard" if name.endswith(".shard") else "manifest"
        return "log" if name.startswith("log/") else None

    def flip_a_moment(owned, *_):
        if (trap := traps / f"flip.{os.getsid(0)}").exists():
            trap.unlink()
            _, (_, moment, *_) = owned.blocks()[0]
            moment.reshape(-1).view("u4")[0] ^= 1

    def flip_what_was_left(exchange, *_):
        if (traps / "flip left").exists():
            for master, *_ in list(exchange._here.values())[:1]:
                master.reshape(-1)[0] = 7
        return "kept state"

    def flip_kept_weights(kept, copies):
        if (traps / f"flip kept weights.{os.getsid(0)}").exists():
            (traps / f"flip kept weights.{os.getsid(0)}").unlink()
            for weights in copies[-1].weights.values():
                weights.reshape(-1).view("u1")[-2] ^= 64

    def write_note(kind, step):
        """It is a line of the file `notes`, if a test has made that."""
        if (traps / "notes").exists():
            with (traps / "notes").open("a") as file:
                file.write(f"{kind} {step} {os.getpid()}\n")

    def lose_the_mount(*_, **__):
        """For as long as the file `store errs` or `store hangs` is there."""
        while (traps / "store hangs").exists():
            time.sleep(0.05)
        if (traps / "store errs").exists():
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def hold_until_abandoned(worker, step, flags, *_):
        write_note("Step", step)
        if (trap := traps / "hold until abandoned").exists() and worker.rank == 0:
            write_note("Held", step)
            while trap.exists() and not flags() & STOP:
                time.sleep(0.01)
        return "step"

    terms = itertools.count()

    def at_a_term(*_):
        """In the midst of some backward pass."""
        return next(terms) % 97 == 50 and "backward"

    if (traps / "save every step").exists():  # as jobs with longer steps do
        increments.SHARED_INCREMENT_BYTES = 0
    if (traps / "fleet").exists():
        switch.turn_on()
    if (traps / "hold every direction").exists():
        hold_every_direction()
    # An interim save comes after so many seconds, in effect. So it comes only if a test asks.
    chain_tracker.LONG_CHAIN = 2 if (traps / "interim saves").exists() else 10**9
    slow_down_last_weights(traps / "slow weights")
    hook(Worker, "step", hold_until_abandoned)
    hook(increments.IncrementWriter, "after_step", lambda *given: given[-1] and "last increment")
    hook(held_out, "whole_leaves", lambda *_: "held-out batch")
    hook(Replica, "finish", lambda _, step, *more: write_note("Closed", step))
    hook(IntegerAccumulator, "_done", at_a_term)
    hook(StateExchange, "read", flip_what_was_left)
    hook(KeptMemory, "take_over_copies", flip_kept_weights)
    hook(GoingForward, "apply_next", lambda *_: "go forward")
    hook(Job, "batch", batch)
    hook(ShardedOptimizer, "check_frozen", flip_a_moment)
    hook(optimizer, "decide", lambda *_, **__: "vote")
    hook(optimizer, "update", lambda *_, **__: "update")
    hook(muon, "polynomial", lambda *_, **__: "orthogonalize")
    for call in (
        "create",
        "settle",
        "replace",
        "read",
        "read_into",
        "size",
        "list",
        "details",
        "delete",
    ):
        hook(Directory, call, lose_the_mount)
    hook(Directory, "create", create)
    hook(Directory, "delete", lambda _, name: name.startswith("checkpoints/") and "prune")
    hook(shard_exchange, "read_blocks", lambda *_: "read blocks")
    hook(shard_exchange, "read_blocks", lambda *_: "load")
    hook(OwnedState, "start_if_state_is", lambda *_: "load")  # Survivors may have had every block.


if __name__ == "__main__":
    install(Path(sys.argv[1]))
    with even_claims() if Path(sys.argv[1], "even claims").exists() else nullcontext():
        main(sys.argv[2:])
