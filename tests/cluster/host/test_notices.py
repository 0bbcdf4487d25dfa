"""Clouds' notices of a preemption. Every test names the address of a server of its own."""

import json
import threading
import time
from datetime import UTC, datetime, timedelta
from email.utils import format_datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from samebits.cluster.host.notices import CLOUDS, Notices
from samebits.errors import Refused


class Handler(BaseHTTPRequestHandler):
    """Plays all three services, each of which demands its own header."""

    def do_PUT(self):
        has_lifetime = self.headers["X-aws-ec2-metadata-token-ttl-seconds"]
        self.reply(*(200, "dummy") if self.path == "/latest/api/token" and has_lifetime else (400,))

    def do_GET(self):
        doomed, path = self.server.doomed, self.path.partition("?")[0]
        end = datetime.now(UTC) + timedelta(seconds=self.server.seconds)
        events = [("Freeze", "set_1", ""), ("Preempt", "set_10", ""), *self.server.events]
        events += [("Preempt", "set_1", format_datetime(end, usegmt=True))] * doomed
        listed = [
            {"EventType": kind, "Resources": [name], "NotBefore": start, "EventId": "1"}
            for kind, name, start in events
        ]
        action = {"action": "terminate", "time": f"{end:%Y-%m-%dT%H:%M:%SZ}"}
        if path == "/latest/meta-data/spot/instance-action":
            if self.headers["X-aws-ec2-metadata-token"] == "dummy":
                return self.reply(200, json.dumps(action)) if doomed else self.reply(404)
        elif path == "/computeMetadata/v1/instance/preempted":
            if self.headers["Metadata-Flavor"] == "Google":
                return self.reply(200, str(doomed).upper())
        elif self.headers["Metadata"] == "true" and "api-version=" in self.path:
            name = path == "/metadata/instance/compute/name"
            return self.reply(200, "set_1" if name else json.dumps({"Events": listed}))
        return self.reply(401)

    def reply(self, status, text=""):
        status, text = self.server.fault or (status, text)
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def service():
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.doomed, server.fault = False, None
        server.seconds, server.events = 120, []
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


@pytest.fixture(autouse=True)
def warned_at_once(monkeypatch):
    monkeypatch.setattr("samebits.cluster.host.notices._WARN_AFTER", 0)


@pytest.mark.parametrize("cloud", CLOUDS)
def test_only_this_machines_end_is_a_notice(service, cloud):
    notices = Notices(f"{cloud}={service.url}")
    assert notices.look(pytest.fail) is None
    service.doomed = True
    assert "this machine" in notices.look(pytest.fail).text


@pytest.mark.parametrize(("cloud", "seconds"), [("aws", 120), ("google", 30), ("azure", 120)])
def test_a_notice_has_its_clouds_deadline(service, cloud, seconds):
    notices, before = Notices(f"{cloud}={service.url}"), time.monotonic()
    service.doomed = True
    deadline = notices.look(pytest.fail).deadline
    assert before - 1 <= deadline - seconds <= time.monotonic()


def test_googles_seconds_count_from_its_last_word_that_all_is_well(service):
    notices = Notices(f"google={service.url}")
    assert notices.look(pytest.fail) is None
    service.doomed, between = True, time.monotonic()
    assert notices.look(pytest.fail).deadline <= between + 30


def test_an_event_counts_once_it_is_near_even_if_the_service_then_fails(service, monkeypatch):
    notices = Notices(f"azure={service.url}")
    service.doomed, service.seconds = True, 6 * 86400
    assert notices.look(pytest.fail) is None
    service.fault = 503, ""
    monkeypatch.setattr("samebits.cluster.host.notices._NEAR", 7 * 86400)
    assert notices.look(lambda _: None)


def test_the_soonest_event_counts_and_one_that_has_started_leaves_no_time(service):
    service.events = [("Redeploy", "set_1", "Tue, 01 Jan 2999 00:00:00 GMT")]
    service.events.append(("Reboot", "set_1", ""))
    notice = Notices(f"azure={service.url}").look(pytest.fail)
    assert "Reboot" in notice.text and notice.deadline <= time.monotonic()


@pytest.mark.parametrize("cloud", CLOUDS)
@pytest.mark.parametrize("fault", [(200, "<html>TRUE</html>"), (404, ""), (503, ""), (302, "")])
def test_a_failing_service_is_reported_once_and_is_no_notice(service, cloud, fault):
    notices, warnings = Notices(f"{cloud}={service.url}"), []
    service.fault = fault
    assert [notices.look(warnings.append) for _ in range(2)] == [None, None]
    assert len(warnings) == 1 and service.url in warnings[0]
    service.fault, service.doomed = None, True
    assert notices.look(pytest.fail)


@pytest.mark.parametrize(
    "text", ["gcp", "", "aws=", "aws=127.0.0.1", "aws=http://a/b", "aws=http://"]
)
def test_a_bad_choice_is_refused(text):
    with pytest.raises(Refused, match="notices must be"):
        Notices(text)
