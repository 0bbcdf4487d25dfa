"""What a storm puts between a host and its world: a slow cable, a bucket's path and a cloud."""

import json
import re
import socket
import socketserver
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from email.utils import format_datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.promises import cable

CUTS = ("silent", "deaf", "reset")
ALL_PROTOCOLS, SOL_PACKET, KEEP_OFFLOADS, IGNORE_OUTGOING = 3, 263, 15, 23


@contextmanager
def delayed(network, host, seconds, note, flips=0.0):
    """The host's packets take up to a fifth more than `seconds` each way, and so change order.

    `note` then gets what the cable has seen.
    """

    def tap(device):
        end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        for option in KEEP_OFFLOADS, IGNORE_OUTGOING:
            end.setsockopt(SOL_PACKET, option, 1)
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        end.bind((device, ALL_PROTOCOLS))
        return end

    with network.unplugged(host) as devices:
        one, other = network.call_in("hub", lambda: [tap(each) for each in devices])
        ends = one.fileno(), other.fileno()
        command = [sys.executable, "-P", cable.__file__, *map(str, (seconds, flips, *ends))]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with one, other, subprocess.Popen(command, pass_fds=ends, **pipes) as process:
            try:
                yield
            finally:
                note("cable", **json.loads(process.communicate()[0]))


class BucketPath(socketserver.ThreadingTCPServer):
    """One machine's way to the MinIO at `port`. It fails as `how` says.

    "silent" holds requests, and delivers them when it is mended, though their sender may be dead.
    "deaf" delivers them, and holds the answers. "reset" ends each connection at its answer.
    With "trickle", each connection carries 5 kB a second.
    """

    daemon_threads, request_queue_size = True, 128

    def __init__(self, port, stack):
        super().__init__(("127.0.0.1", 0), None)
        self._port, self.how = port, None
        self.loses_answer_to = lambda request: False
        self.endpoint = f"http://127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, daemon=True).start()
        stack.callback(self.server_close)
        stack.callback(self.shutdown)

    def finish_request(self, host, _):
        with suppress(OSError), socket.create_connection(("127.0.0.1", self._port)) as minio:
            for each in host, minio:
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            requests = []
            back = minio, host, "deaf", requests
            (answers := threading.Thread(target=self._carry, args=back, daemon=True)).start()
            self._carry(host, minio, "silent", requests)
            answers.join(2)  # MinIO gives up a request whose connection ends.

    def _carry(self, source, target, held_when, requests):
        is_answer = held_when == "deaf"
        with suppress(OSError):
            while data := source.recv(1 << 10 if self.how == "trickle" else 1 << 16):
                while self.how == held_when:
                    time.sleep(0.05)
                if not is_answer:
                    requests += re.findall(rb"^[A-Z]+ /\S* HTTP", data)
                elif self.how == "reset" or (
                    requests and self.loses_answer_to(requests.pop().decode())
                ):
                    break
                time.sleep(0.2 * (self.how == "trickle"))
                target.sendall(data)
        if is_answer:
            with suppress(OSError):
                target.shutdown(socket.SHUT_RDWR)


class Cloud(ThreadingHTTPServer):
    """A mock of one machine's metadata service, for all three clouds, on a socket of ours."""

    def __init__(self, listener, stack):
        super().__init__(listener.getsockname(), _Metadata, bind_and_activate=False)
        self.socket.close()
        self.socket, self.ends_at = listener, None
        self.url = "http://{}:{}".format(*listener.getsockname())
        threading.Thread(target=self.serve_forever, daemon=True).start()
        stack.callback(self.server_close)
        stack.callback(self.shutdown)

    def handle_error(self, *_):
        """A host may be killed while it asks."""

    def answer(self, path):
        end = self.ends_at and datetime.fromtimestamp(self.ends_at, UTC)
        if path.endswith("instance-action"):
            return end and json.dumps({"action": "terminate", "time": f"{end:%FT%TZ}"})
        if path.endswith("preempted"):
            return "TRUE" if end else "FALSE"
        if "scheduledevents" in path:
            when = end and format_datetime(end, usegmt=True)
            event = {"EventType": "Preempt", "Resources": ["dummy"], "NotBefore": when}
            return json.dumps({"Events": [event] * bool(end)})
        return "dummy"  # a token, or the machine's name


class _Metadata(BaseHTTPRequestHandler):
    def do_GET(self):
        text = self.server.answer(self.path)
        self.send_response(200 if text else 404)
        self.end_headers()
        self.wfile.write((text or "").encode())

    do_PUT = do_GET

    def log_message(self, *_):
        pass
