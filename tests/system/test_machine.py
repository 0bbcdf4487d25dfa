"""The name by which a machine that computes wrongly is kept out."""

import pytest

from samebits.system import machine


@pytest.mark.parametrize(
    ("hostname", "environment", "name"),
    [
        ("n17", {}, "n17"),
        ("job-3", {"KUBERNETES_SERVICE_HOST": "x", "NODE_NAME": "node-9"}, "node-9"),
        ("job-3", {"KUBERNETES_SERVICE_HOST": "x"}, "boot-77"),
        ("3f1c09ab52de", {}, "boot-77"),
    ],
)
def test_a_container_is_known_by_its_machine(monkeypatch, tmp_path, hostname, environment, name):
    (tmp_path / "boot_id").write_text("77\n")
    monkeypatch.setattr(machine, "BOOT_ID", tmp_path / "boot_id")
    monkeypatch.setattr(machine.socket, "gethostname", lambda: hostname)
    monkeypatch.setattr(machine.os, "environ", environment)
    assert machine.name() == name
