"""Nothing that ranks inherit from the caller, or share with each other, reaches a result."""

import ctypes
import mmap
import os
import platform
import socket
import subprocess
import sys
import threading
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.config import LayoutWishes
from samebits.data import as_dataset
from samebits.errors import Diverged
from samebits.layout.layout import HostShape
from samebits.planning.choose import choose_layout
from samebits.training.local import with_worker
from tests import needs

ROWS, WIDTH = 4096, 20
TABLE = np.random.default_rng(0).normal(size=(ROWS, 5)).astype("<f4")
LIBM = ctypes.CDLL(None)
UPWARD = 0x800 if platform.machine() == "x86_64" else 0x400000


class Line(nn.Module):
    def __init__(self):
        self.line = nn.Linear(4, 1)

    def forward(self, batch):
        return nn.mse_loss(self.line(batch["x"]), batch["y"])


class Rows:
    """A stated fingerprint means that no row is checked."""

    fingerprint = "the table"

    def __len__(self):
        return ROWS

    def __getitem__(self, index):
        row = np.frombuffer(self.read(index), "<f4")
        return {"x": row[:4], "y": row[4:]}

    def read(self, index):
        return TABLE[index].tobytes()


class FromFile(Rows):
    """Seeks only if it isn't there already, so a shared offset shows without any race."""

    def __init__(self, path):
        self.__setstate__(path)

    def __getstate__(self):
        return self.path

    def __setstate__(self, path):
        self.path, self.file, self.at = path, open(path, "r+b", buffering=0), 0  # noqa: SIM115

    def __del__(self):
        self.file.close()

    def read(self, index):
        self.file.seek(index * WIDTH - self.at, os.SEEK_CUR)
        self.at = (index + 1) * WIDTH
        return self.file.read(WIDTH)


SERVER = """
import socketserver, sys
table = open(sys.argv[1], "rb").read()

class Session(socketserver.StreamRequestHandler):
    def handle(self):
        at = 0
        for line in self.rfile:
            at += int(line)
            self.wfile.write(table[at % len(table) :][:20])

server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Session)
print(server.server_address[1], flush=True)
server.serve_forever()
"""


class Birthplace:
    """Knows the process that made it, or that made this copy of it."""

    def __init__(self):
        self.process = os.getpid()

    def __reduce__(self):
        return Birthplace, ()


class FromServer(Rows):
    """Its session has a cursor, as a database's has."""

    def __init__(self, port):
        held = [np.array([0, Birthplace()]), [*range(5000), Birthplace()]]
        self.__setstate__({"port": port, "held": held})

    def __getstate__(self):
        return {"port": self.port, "held": self.held}

    def __setstate__(self, state):
        vars(self).update(state)
        self.sock, self.at = socket.create_connection(("127.0.0.1", self.port)), 0
        if Path("/proc/self/comm").read_text().startswith("sb-rank"):
            places = [each[-1].process for each in self.held]
            assert os.getpid() not in places, "the rank has a copy of the data"

    def __del__(self):
        self.sock.close()

    def read(self, index):
        self.sock.sendall(b"%d\n" % (index * WIDTH - self.at))
        self.at = index * WIDTH
        return self.sock.recv(WIDTH, socket.MSG_WAITALL)


class RoundsUpward(Rows):
    """As one that sets a decoder up at its first use in each process."""

    ready_in = None

    def read(self, index):
        if self.ready_in != os.getpid():
            self.ready_in = os.getpid()
            LIBM.fesetround(UPWARD)
        return super().read(index)


class Staged(Rows):
    """Keeps its last row in memory that forks would share, and opens that after its first row."""

    scratch = None

    def __getstate__(self):
        return {"scratch": None}

    def read(self, index):
        if index and self.scratch is None:
            self.scratch, self.owner = mmap.mmap(-1, WIDTH), os.getpid()
        assert not index or self.owner == os.getpid(), "another process writes here too"
        return super().read(index)


class Wrapped(Rows):
    """It can be neither pickled nor unpickled, and its script has a connection of its own."""

    def __init__(self, inner):
        self.inner = inner
        Wrapped.tracker = socket.socketpair()

    def __getattr__(self, name):
        return getattr(self.inner, name)


@pytest.fixture
def path(tmp_path):
    TABLE.tofile(tmp_path / "rows")
    yield tmp_path / "rows"
    LIBM.fesetround(0)


@pytest.fixture
def port(path):
    with subprocess.Popen([sys.executable, "-c", SERVER, path], stdout=subprocess.PIPE) as server:
        yield int(server.stdout.readline())
        server.kill()


@contextmanager
def a_thread():
    """So that the job is pickled for a new interpreter."""
    over = threading.Event()
    threading.Thread(target=over.wait).start()
    try:
        yield
    finally:
        over.set()


def job_on(data):
    return samebits.Job(Line(), data, samebits.Train(steps=6, batch=12), held_out=data)


def results(data, run, ranks):
    samebits.train(job_on(data), run, ranks=ranks, tp=1)
    steps = [(each.digest, each.eval_loss) for each in samebits.committed_steps(run)]
    score = samebits.evaluate(run, data, ranks=ranks, tp=1)
    return steps, score.loss, samebits.predict(run, data, ranks=ranks, tp=1).tobytes()


@pytest.fixture(scope="module")
def wanted(tmp_path_factory):
    return results(Rows(), tmp_path_factory.mktemp("plain") / "run", ranks=1)


@pytest.mark.slow
@pytest.mark.parametrize("kind", [FromFile, FromServer, RoundsUpward])
def test_a_script_with_threads_gives_the_bits_of_one_rank(kind, path, port, tmp_path, wanted):
    data = kind(*{FromFile: [path], FromServer: [port]}.get(kind, []))
    with a_thread():
        assert results(data, tmp_path / "run", ranks=3) == wanted
    assert LIBM.fegetround() == 0


class Shifted(Rows):
    by = 0

    def read(self, index):
        return super().read(index - self.by)


def test_ranks_have_a_setting_that_the_script_made_on_a_class(tmp_path, monkeypatch, wanted):
    monkeypatch.setattr(Shifted, "by", 1)
    with a_thread():
        samebits.train(job_on(Shifted()), tmp_path / "run", ranks=2)
    samebits.train_reference(job_on(Shifted()), tmp_path / "one")
    many, one = (samebits.committed_steps(tmp_path / name)[-1].digest for name in ("run", "one"))
    assert many == one != wanted[0][-1][0]


FORKED = """
import sys
from tests.training.test_inherited import *
from samebits.transport import pipes
run, path, port = sys.argv[1:]
data = {data}
assert pipes._may_fork()
print(results(data, run, ranks=3))
"""


def forked(data, *arguments):
    line = [sys.executable, "-c", FORKED.format(data=data), *map(str, arguments)]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    return subprocess.run(line, env=environment, capture_output=True, text=True)


@pytest.mark.slow
@pytest.mark.parametrize(
    "data",
    [
        "FromFile(path)",
        "FromServer(int(port))",
        "FromServer(int(port)); del FromServer.__getstate__",
        "Staged(); data[1]",
        "Wrapped(Rows())",
        "Wrapped(ctypes.pointer(ctypes.c_int()))",
    ],
)
def test_a_script_that_forks_gives_the_bits_of_one_rank(data, path, port, tmp_path, wanted):
    done = forked(data, tmp_path / "run", path, port)
    assert done.stdout == f"{wanted}\n", done.stderr


@pytest.mark.slow
@pytest.mark.usefixtures("path")
def test_the_reference_keeps_its_mode_whatever_a_dataset_or_a_callback_sets(tmp_path, wanted):
    samebits.train_reference(
        job_on(RoundsUpward()),
        tmp_path / "run",
        overrides={"checkpoint.every": 1},
        on_step=lambda _: LIBM.fesetround(UPWARD),
    )
    found = samebits.committed_steps(tmp_path / "run")
    assert [(each.digest, each.eval_loss) for each in found] == wanted[0]


@pytest.mark.usefixtures("path")
def test_a_dataset_computes_every_row_in_the_mode_that_it_set():
    class Sixths(RoundsUpward):
        def read(self, index):
            super().read(index)
            return (np.full(5, 5, "f4") / np.float32(6)).tobytes()

    rows = as_dataset(Sixths()).read(np.arange(3))["x"]
    assert (rows > np.float32(5) / np.float32(6)).all()


def test_the_kernels_threads_dont_keep_the_mode_that_they_were_started_in():
    script = f"""
import ctypes, numpy as np
from samebits.arithmetic import kernels
a = np.random.default_rng(0).normal(size=(1024, 1024)).astype("f4")
alone, together = np.empty_like(a), np.empty_like(a)
kernels.matmul(alone, a, a)
ctypes.CDLL(None).fesetround({UPWARD})
kernels.configure(threads=4)
ctypes.CDLL(None).fesetround(0)
for _ in range(5):
    kernels.matmul(together, a, a)
    assert together.tobytes() == alone.tobytes()
"""
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("part", ["passes", "update"])
def test_a_step_in_which_the_mode_changed_is_not_reported(part):
    job = job_on(Rows())

    def change_in_a_step(worker):
        owner = worker.optimizer if part == "update" else worker.compute
        real = getattr(owner, part)

        def then_changed(*arguments):
            result = real(*arguments)
            ctypes.CDLL(None).fesetround(UPWARD)
            return result

        setattr(owner, part, then_changed)
        worker.step(1)

    layout = choose_layout(job.spec, [HostShape(1, 1, 1 << 32)], LayoutWishes())
    with pytest.raises(Diverged, match="rounding mode"):
        with_worker(job, layout, change_in_a_step)


def test_a_dataset_has_one_thread_of_pytorch_wherever_it_is_read():
    torch = needs.module("torch")

    class Threads(Rows):
        def read(self, index):
            return np.full(5, torch.get_num_threads(), "f4").tobytes()

    before = torch.get_num_threads()
    torch.set_num_threads(2)
    try:
        assert as_dataset(Threads()).read(np.arange(2))["y"].tolist() == [[1], [1]]
        assert torch.get_num_threads() == 2
    finally:
        torch.set_num_threads(before)


@pytest.mark.usefixtures("path")
def test_a_classes_rows_are_converted_in_the_standard_mode():
    class Doubles(Rows):
        def __getitem__(self, index):
            return {"x": np.full(4, 0.7), "y": np.zeros(1)}

    wanted = np.float32(0.7)
    LIBM.fesetround(UPWARD)
    assert as_dataset(Doubles()).read(np.arange(1))["x"][0, 0] == wanted


@pytest.mark.usefixtures("path")
def test_a_dict_is_converted_in_the_standard_mode():
    wanted = np.float32(0.7)
    LIBM.fesetround(UPWARD)
    assert as_dataset({"x": np.full((2, 4), 0.7)}).read(np.arange(1))["x"][0, 0] == wanted


BLAS = """
import ctypes, numpy as np
from pathlib import Path
from samebits.data import as_dataset
blas = ctypes.CDLL(next(Path(np.__file__).parents[1].glob("numpy.libs/*openblas*")))
blas.scipy_openblas_set_num_threads64_(2)

class Threads:
    def __len__(self):
        return 1

    def __getitem__(self, index):
        return {"x": np.full(1, blas.scipy_openblas_get_num_threads64_())}

print(as_dataset(Threads()).read(np.arange(1))["x"].item())
"""


def test_a_dataset_has_one_thread_of_blas_wherever_it_is_read():
    done = subprocess.run([sys.executable, "-c", BLAS], capture_output=True, text=True, check=True)
    assert done.stdout == "1\n"
