"""Hosts that run one command each. As a module: `FAULT COMMAND...`, which is one such host."""

import os
import signal
import subprocess
import sys

from tests.processes import PATIENCE, descendants, wait_for


class Hosts:
    def __init__(self):
        self._started = []

    def start(self, *command, fault="none"):
        """A `fault` is KILL or STOP, which comes in mid-work, or one of those in `_inject`."""
        host = subprocess.Popen(
            [sys.executable, "-m", __name__, fault, *map(str, command)],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # so that its ranks are forks
            start_new_session=True,
        )
        self._started.append(host)
        return host

    def close(self):
        for host in self._started:
            if host.poll() is None:
                os.killpg(host.pid, signal.SIGKILL)
            host.communicate()


def output(host, code=0):
    out, err = host.communicate(timeout=PATIENCE)
    assert host.returncode == code, err
    return err if code else out


def wait_until_paused(host):
    wait_for(lambda: os.waitid(os.P_PID, host.pid, os.WSTOPPED | os.WNOHANG), "the pause")


def resume(host):
    for pid in [host.pid, *descendants(host.pid)]:
        os.kill(pid, signal.SIGCONT)


def _inject(fault):
    from samebits.inference import splitting
    from samebits.inference.scratch import Results
    from samebits.tensor_parallel.tcp import MeshGroup

    put, exchange, host = Results.put, MeshGroup._exchange, os.getpid()
    unstruck = os.memfd_create("unstruck")
    os.pwrite(unstruck, b"!", 0)

    def strike():
        if os.read(unstruck, 1):  # once for the host, whichever rank it has by then
            os.killpg(host, signal.Signals[f"SIG{fault}"])

    def struck_put(*arguments):
        strike()
        put(*arguments)

    def struck_exchange(group, *arguments):
        if group._exchanges == 40:  # after a few tokens
            strike()
        return exchange(group, *arguments)

    if fault in ("KILL", "STOP"):
        Results.put, MeshGroup._exchange = struck_put, struck_exchange
    elif fault == "hasty":
        splitting.PATIENCE = splitting.Patience(peer=3.0)
    elif fault == "lonely":
        splitting.PATIENCE = splitting.Patience(group=0.0)


if __name__ == "__main__":
    from samebits.cli import main

    _inject(sys.argv[1])
    main(sys.argv[2:])
