"""A store in Azure Blob Storage, on Microsoft's emulator. It needs Node.js, so run it by name:

npm install --prefix /tmp/azurite azurite
PATH=$PATH:/tmp/azurite/node_modules/.bin pytest tests/store/azurite.py
"""

import base64
import email.utils
import hmac
import http.client
import inspect
import os
import socket
import subprocess
import uuid

import pytest

from samebits.errors import Refused
from samebits.store import open_store, probe
from samebits.store.log.run_log import RunLog
from tests import jobs, needs
from tests.store.backends import test_files
from tests.store.checkpoints import test_checkpoints
from tests.store.log import test_log
from tests.store.servers import AZURE_KEY, use_azure

# The tests that every kind of store must pass.
globals().update(
    (name, test)
    for module in (test_files, test_log, test_checkpoints)
    for name, test in vars(module).items()
    if name.startswith("test_") and "store" in inspect.signature(test).parameters
)


def create_container(port, name):
    headers = {"x-ms-date": email.utils.formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
    lines = ["PUT", *[""] * 11, *map(":".join, headers.items())]
    signed = "\n".join([*lines, f"/dummy/dummy/{name}", "restype:container"])
    signature = hmac.digest(base64.b64decode(AZURE_KEY), signed.encode(), "sha256")
    headers["Authorization"] = f"SharedKey dummy:{base64.b64encode(signature).decode()}"
    link = http.client.HTTPConnection("127.0.0.1", port)
    link.request("PUT", f"/dummy/{name}?restype=container", headers=headers)
    assert link.getresponse().status == 201
    link.close()


@pytest.fixture(scope="module")
def port():
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    command = [needs.program("azurite-blob"), "--blobHost=127.0.0.1", f"--blobPort={port}"]
    command += ["--inMemoryPersistence", "--disableTelemetry", "--silent"]
    environment = os.environ | {"AZURITE_ACCOUNTS": f"dummy:{AZURE_KEY}"}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as server:
        try:
            assert any(b"successfully listens" in line for line in server.stdout)
            create_container(port, "runs")
            yield port
        finally:
            server.kill()


@pytest.fixture
def store(port, monkeypatch):
    use_azure(monkeypatch, port)
    return open_store(f"az://runs/{uuid.uuid4().hex}/run")


def test_a_wrong_container_key_or_account_is_refused_by_name(store, monkeypatch):
    with pytest.raises(Refused, match=r"container of az://absent/run doesn't exist"):
        probe(open_store("az://absent/run"))
    for key, problem in ("AAAA", "denied access"), ("not base 64", "can't be opened"):
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_KEY", key)
        with pytest.raises(Refused, match=rf"{problem}.*AZURE_STORAGE_ACCOUNT_KEY"):
            open_store(store.url, patience=0).read("a")
    monkeypatch.delenv("AZURE_STORAGE_ACCOUNT_NAME")
    with pytest.raises(Refused, match="Set AZURE_STORAGE_ACCOUNT_NAME"):
        open_store(store.url).read("a")


def test_a_run_resumes_on_other_hosts_with_the_bits_of_one_process(store, tmp_path):
    train = ["train", jobs.TINY, "--threads=1"]
    for command in (
        [*train, "--run", store.url, "--hosts=2", "--ranks=4", "--tp=2", "--until=4"],
        [*train, "--run", store.url, "--hosts=3", "--ranks=3", "--until=8"],
        [*train, "--run", tmp_path / "run", "--ranks=1", "--until=8"],
        ["verify", store.url],
        ["replay", store.url, "--from=5", "--ranks=1"],
        ["export", store.url, tmp_path / "export"],
    ):
        done = jobs.samebits(*command)
        assert done.returncode == 0, done.stderr
    ours, alone = (
        [s.digest for s in RunLog.open(u).steps()] for u in (store.url, tmp_path / "run")
    )
    assert len(ours) == 8
    assert ours == alone
