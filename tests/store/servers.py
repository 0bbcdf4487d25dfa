"""A real MinIO on loopback. Import `minio` and `s3_url` into a test module to use them."""

import os
import socket
import subprocess
import time
import uuid
import weakref
from http.server import BaseHTTPRequestHandler

import pytest

from tests import needs

BUCKET = "runs"
USER, PASSWORD = "dummy-user", "dummy-password"
AZURE_KEY = "ZHVtbXkh"  # "dummy!" in base 64


def environment_for(port):
    """What sends an S3 client to this port of our own, with dummy keys."""
    return {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ACCESS_KEY_ID": USER,
        "AWS_SECRET_ACCESS_KEY": PASSWORD,
        "AWS_REGION": "us-east-1",
        # Nothing falls back on the user's profiles, or on a machine's role.
        "AWS_PROFILE": "",
        "AWS_DEFAULT_PROFILE": "",
        "AWS_METADATA_ENDPOINT": f"http://127.0.0.1:{port}",
        "AWS_EC2_METADATA_DISABLED": "true",
        "NO_PROXY": "127.0.0.1",
    }


def use_azure(monkeypatch, port):
    """Sends Azure clients, here and in children, to this port of our own, with a dummy key."""
    for name in [name for name in os.environ if name.startswith("AZURE_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", f"http://127.0.0.1:{port}/dummy")
    monkeypatch.setenv("AZURE_MSI_ENDPOINT", f"http://127.0.0.1:{port}")
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "dummy")
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_KEY", AZURE_KEY)
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")


class StandIn(BaseHTTPRequestHandler):
    """A base for handlers that play S3. Like S3, they have none of MinIO's own pages."""

    def parse_request(self):
        if (is_valid := super().parse_request()) and self.path.startswith("/minio/"):
            self.send_error(403)
            return False
        return is_valid

    def end_headers(self):
        self.send_header("x-amz-request-id", "1")
        super().end_headers()

    def log_message(self, *_):
        pass


class Minio:
    """With `drives`, its erasure sets have `per_set` drives each, and it starts with no bucket."""

    def __init__(self, folder, drives=(), per_set=None, on_one_disk=False):
        self.folder, self._drives = folder, drives or [folder / "data"]
        self._settings = {"MINIO_ERASURE_SET_DRIVE_COUNT": str(per_set)} if per_set else {}
        self._settings |= {"MINIO_CI_CD": "1"} if on_one_disk else {}
        self.program = needs.program("minio")
        needs.module("obstore")
        (folder / "data" / BUCKET).mkdir(parents=True)
        # Bound but not listening: the server can use the port, and no other program is given it.
        holder = socket.socket()
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        weakref.finalize(self, holder.close)
        self.port = holder.getsockname()[1]
        self.process = None

    @property
    def environment(self):
        return environment_for(self.port)

    def start(self):
        environment = {
            "HOME": str(self.folder),
            "MINIO_ROOT_USER": USER,
            "MINIO_ROOT_PASSWORD": PASSWORD,
            **self._settings,
        }
        environment |= dict.fromkeys(
            ("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off"
        )
        address = f"127.0.0.1:{self.port}"
        with (self.folder / "minio.log").open("ab") as output:
            self.process = subprocess.Popen(
                [self.program, "server", "--quiet", "--address", address, *self._drives],
                env=environment,
                stdout=output,
                stderr=output,
            )
        deadline = time.monotonic() + 120
        while not self._ready():
            if self.process.poll() is not None or time.monotonic() > deadline:
                self.stop()
                pytest.fail(f"MinIO didn't start: {(self.folder / 'minio.log').read_text()}")
            time.sleep(0.05)
        return self

    def stop(self):
        self.process.kill()
        self.process.wait()

    def use(self, monkeypatch):
        """Points this process and its children at the server, and returns a fresh address."""
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in self.environment.items():
            monkeypatch.setenv(name, value)
        return f"s3://{BUCKET}/{uuid.uuid4().hex}/run"

    def _ready(self):
        try:
            with socket.create_connection(("127.0.0.1", self.port), timeout=5) as link:
                link.sendall(b"GET /minio/health/cluster HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n")
                return b" 200 " in link.recv(64)
        except OSError:
            return False


@pytest.fixture(scope="session")
def minio(tmp_path_factory):
    server = Minio(tmp_path_factory.mktemp("minio")).start()
    yield server
    server.stop()


@pytest.fixture
def s3_url(minio, monkeypatch):
    return minio.use(monkeypatch)
