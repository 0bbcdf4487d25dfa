"""Bad hosts. One is sound until its file exists, and then has the illness that the file names.

On a bucket, its misreads and store errors come from a `Proxy` that watches the same file.
"""

import errno
import importlib
import os
import re
import signal
import socket
import socketserver
import threading
import time
from contextlib import suppress
from functools import cache, partial, partialmethod
from pathlib import Path

PLANTED = "PROMISES_PLANTED_"
DENIED = b"<Error><Code>AccessDenied</Code><Message>Access Denied.</Message></Error>"


def illness(file):
    with suppress(FileNotFoundError):
        return Path(file).read_text()
    return None


class Proxy(socketserver.ThreadingTCPServer):
    """One host's way to the MinIO at `port`."""

    daemon_threads = True

    def __init__(self, port, file):
        super().__init__(("127.0.0.1", 0), None)
        self._port, self._file = port, file
        self.endpoint = f"http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, host, _):
        reading = threading.Event()  # a shard
        with suppress(OSError), socket.create_connection(("127.0.0.1", self._port)) as minio:
            threading.Thread(target=self._answer, args=(minio, host, reading), daemon=True).start()
            while data := host.recv(1 << 16):
                if illness(self._file) == "store errors":
                    head = f"HTTP/1.1 403 Forbidden\r\nContent-Length: {len(DENIED)}\r\n"
                    host.sendall(head.encode() + b"Connection: close\r\n\r\n" + DENIED)
                    break
                if request := re.match(rb"(GET|PUT|HEAD|POST|DELETE) (/\S*) HTTP", data):
                    shard = request[1] == b"GET" and request[2].endswith(b".shard")
                    reading.set() if shard else reading.clear()
                minio.sendall(data)
            minio.shutdown(socket.SHUT_RDWR)

    def _answer(self, minio, host, reading):
        with suppress(OSError):
            while data := bytearray(minio.recv(1 << 16)):
                if reading.is_set() and illness(self._file) == "misreads":
                    data[-1] ^= not data.endswith(b"\r\n\r\n")
                host.sendall(data)
        with suppress(OSError):  # after a reset too, or the host would wait for its answer
            host.shutdown(socket.SHUT_RDWR)


def environment(file, how="infect", module=__name__):
    """Infects each interpreter of a host, since a job may be handed to a new one.

    A host may have several of these environments.
    """
    if not (site := file.with_name("site")).exists():
        site.mkdir()
        (site / "sitecustomize.py").write_text(f"import {__name__} as bad\nbad.plant_all()")
    paths = [site, Path(__file__).parents[2], *filter(None, [os.environ.get("PYTHONPATH")])]
    python = [f"PYTHONPATH={os.pathsep.join(map(str, paths))}", "OPENBLAS_NUM_THREADS=1"]
    return [*python, f"{PLANTED}{how}={module}:{file}"]


def plant_all():
    for name, value in sorted(os.environ.items()):
        if name.startswith(PLANTED):
            module, _, file = value.partition(":")
            getattr(importlib.import_module(module), name.removeprefix(PLANTED))(file)


def die_at_the_entry(file):
    """A command is killed just "before" or just "after" it writes its entry, as `file` says."""
    from samebits.store import Store

    def write_and_die(store, write, name, *arguments, **named):
        if not name.startswith("log/"):
            return write(store, name, *arguments, **named)
        if illness(file) == "after":
            write(store, name, *arguments, **named)
        return os.kill(os.getpid(), signal.SIGKILL)

    Store.create = partialmethod(write_and_die, Store.create)
    Store.claim = partialmethod(write_and_die, Store.claim)


def miscompute(file):
    """Each rank errs in the phases that `file` names, and writes down the steps in which it did."""
    from samebits.arithmetic import selftest
    from tests.training.spot_checks.bad_core import KERNELS, SpotChecks, plant

    original, wrong_answers = SpotChecks.__init__, selftest.wrong_answers

    def test_itself():
        return ["rows"] if "self-test" in (illness(file) or "") else wrong_answers()

    def errs(phase, step):
        if wrong := phase in phases_in(step):
            note(step)
        return wrong

    @cache
    def phases_in(step):
        return (illness(file) or "").split()

    @cache
    def note(step):
        with Path(file).with_suffix(".errors").open("a") as errors:
            errors.write(f"{step}\n")

    def init(*arguments):
        for phase, kernels in (KERNELS | {"redo": ("matmul",)}).items():
            plant(phase, partial(errs, phase), kernels)
        original(*arguments)

    SpotChecks.__init__, selftest.wrong_answers = init, test_itself


def miscompute_in_a_fleet(file):
    importlib.import_module("tests.fleet.checks.bad_core").plant(file)


def infect(file):
    import samebits
    from samebits.zero import buckets

    batch, preadv, os_open = samebits.Job.batch, os.preadv, os.open

    def bad_batch(*arguments):
        match illness(file):
            case "crashes":
                os._exit(9)
            case "raises":
                raise ZeroDivisionError("only on this host")
            case "hangs":
                time.sleep(1e6)
        return batch(*arguments)

    def bad_preadv(descriptor, buffers, *more):
        """It can't find its own copies of shards either, and so has to read the store's."""
        name, ill = os.readlink(f"/proc/self/fd/{descriptor}"), illness(file) == "misreads"
        if ill and name.endswith("(deleted)"):
            return 0
        count = preadv(descriptor, buffers, *more)
        if ill and count and name.endswith(".shard"):
            memoryview(next(filter(len, buffers))).cast("B")[0] ^= 1
        return count

    def bad_open(path, *more, **named):
        if "/disk/run" in str(path) and illness(file) == "store errors":
            raise OSError(errno.ESTALE, os.strerror(errno.ESTALE), str(path))
        return os_open(path, *more, **named)

    samebits.Job.batch, os.preadv, os.open = bad_batch, bad_preadv, bad_open
    if illness(file) == "ownership":
        buckets.OWNER_ELEMENTS //= 64
