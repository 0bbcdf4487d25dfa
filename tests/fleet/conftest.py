import pytest

from tests.cluster.real import kill, session
from tests.fleet.real import FleetRun
from tests.store.servers import minio, s3_url  # noqa: F401


@pytest.fixture
def run(tmp_path):
    run = FleetRun(tmp_path)
    yield run
    for index, launcher in enumerate(run.launchers):
        lines = [line for line in launcher.output.splitlines() if not line.startswith("step ")]
        print(f"--- launcher {index}", *lines, sep="\n")
        kill(*session(launcher.pid))
        launcher.wait()
