"""Runs each comparison's stock process as a fork of one that has only imported the libraries.

So it has none of a test's patches, and nothing of an earlier comparison, like a new process.
"""

import json
import os
import subprocess
import sys
import traceback
from functools import partial
from pathlib import Path

import pytest

from samebits.interop.export import comparison, stock_process


@pytest.fixture(scope="session")
def stock_servers():
    """Has the server once a test has needed it."""
    yield (servers := [])
    for server in servers:
        server.communicate()


@pytest.fixture(autouse=True)
def forked_stock_process(stock_servers, monkeypatch):
    monkeypatch.setattr(comparison, "_in_a_new_process", partial(_in_a_fork, stock_servers))


def _in_a_fork(servers, folder, *rest):
    if not servers:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        environment = os.environ | comparison._STOCK_SETTINGS
        servers.append(subprocess.Popen([sys.executable, "-P", __file__], env=environment, **pipes))
    print(json.dumps([folder, *rest]), file=servers[0].stdin, flush=True)
    code = int(servers[0].stdout.readline())
    return subprocess.CompletedProcess(rest, code, b"", Path(folder, "output").read_bytes())


def _serve():
    import torch._dynamo  # noqa: F401
    import transformers.models.llama.modeling_llama  # noqa: F401

    import samebits.interop.pytorch.capture  # noqa: F401

    for line in sys.stdin:
        folder, *rest = json.loads(line)
        if not (child := os.fork()):
            os._exit(_compare(Path(folder), rest))
        print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)


def _compare(folder, rest):
    with (folder / "output").open("w") as output:
        for stream in (1, 2):
            os.dup2(output.fileno(), stream)
    try:
        stock_process.main(folder, *rest)
    except BaseException:
        traceback.print_exc()
        return 1
    return 0


if __name__ == "__main__":
    _serve()
