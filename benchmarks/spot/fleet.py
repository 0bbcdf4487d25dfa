"""Machines of one core each, in network namespaces with capped links, around a slow MinIO."""

import os
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from benchmarks.spot.slow_store import SlowStore
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.cluster.network import Network
from tests.store.servers import Minio

PATIENCE = 1800.0
QUICK_LEAVES = Path(__file__).with_name("quick_leaves")


class SpotFleet(ExitStack):
    """Machines are numbered from 0, and each is used once. `line` is what follows `join`.

    Their command is that of real hosts, `benchmarks.network.target`. Rates are in bytes a second.
    """

    def __init__(
        self,
        folder: Path,
        machines: int,
        python: str,
        line: Sequence[str],
        link_rate: float,
        store_rate: float,
    ) -> None:
        super().__init__()
        self._folder, self._python, self._line = folder, python, line
        self._hosts: dict[int, subprocess.Popen[bytes]] = {}
        self._warned: set[int] = set()
        minio = Minio(folder / "minio").start()
        self.callback(minio.stop)
        self.url = minio.use(self.enter_context(pytest.MonkeyPatch.context()))
        self._network = network = self.enter_context(Network(folder, machines + 1))
        for machine in range(machines):
            network.cap(machine, link_rate * 8 / 1e6)
        listener = network.listen(machines)
        self.store = SlowStore(listener, minio.port, store_rate)
        ip, port = listener.getsockname()
        endpoint = f"http://{ip}:{port}"
        names = {"AWS_ENDPOINT_URL": endpoint, "AWS_METADATA_ENDPOINT": endpoint, "NO_PROXY": ip}
        self._environment = os.environ | names | {"PYTHONPATH": str(QUICK_LEAVES)}
        self.log = RunLog(open_store(self.url))

    def start(self, machine: int, cpu: int) -> None:
        command = [*self._network.inside(machine), "taskset", "-c", str(cpu), self._python]
        command += ["-m", "benchmarks.network.target", "join", *self._line, f"--run={self.url}"]
        with self._output(machine).open("w") as output:
            self._hosts[machine] = subprocess.Popen(
                command, env=self._environment, stdout=output, stderr=output, process_group=0
            )
        self.callback(_kill, self._hosts[machine])

    def warn(self, machine: int) -> None:
        self._warned.add(machine)
        self._hosts[machine].terminate()

    def take(self, machine: int) -> None:
        """The machine goes silent first, so that no peer sees a connection close."""
        self._network.silence(machine)
        _kill(self._hosts.pop(machine))

    def take_all(self) -> None:
        for machine in list(self._hosts):
            self.take(machine)

    def wait(self, condition: Callable[[], object], what: str) -> None:
        """Follows the log meanwhile. A host that ends by itself ends the benchmark."""
        deadline = time.monotonic() + PATIENCE
        while not condition():
            for machine, host in self._hosts.items():
                if host.poll() is not None and machine not in self._warned:
                    text = self._output(machine).read_text()[-2000:]
                    raise SystemExit(f"Host {machine} ended with code {host.returncode}:\n{text}")
            if time.monotonic() > deadline:
                raise SystemExit(f"Waited {PATIENCE:g} s for {what}.")
            time.sleep(0.05)
            self.log.refresh()

    def _output(self, machine: int) -> Path:
        return self._folder / f"host{machine}.out"


def _kill(host: subprocess.Popen[bytes]) -> None:
    if host.poll() is None:
        with suppress(ProcessLookupError):
            os.killpg(host.pid, signal.SIGKILL)
    host.wait()
