"""Real hosts take turns to upload if they are more than the job may have uploads open."""

import subprocess
import sys

import pytest

import samebits
from tests.cluster.real import CONFIG, reference_digest

SCRIPT = """
import os, sys, time
import samebits
from samebits.cluster.protocol import commit_tracker
from samebits.store.checkpoints import snapshot
from samebits.store.backends.directory import Directory

snapshot.SHARDS_A_JOB = commit_tracker.SHARDS_A_JOB = 2
config, run, notes = sys.argv[1:]
create = Directory.create

def noted(directory, name, *rest):
    if not name.endswith(".shard"):
        return create(directory, name, *rest)
    file = os.open(notes, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(file, b"+")
    time.sleep(0.3)
    created = create(directory, name, *rest)
    os.write(file, b"-")
    return created

Directory.create = noted
samebits.train(config, run, hosts=4, ranks=4, threads=1, until=15)
"""


@pytest.mark.slow
def test_only_two_upload_at_once(tmp_path):
    run, notes = tmp_path / "run", tmp_path / "notes"
    subprocess.run([sys.executable, "-c", SCRIPT, CONFIG, run, notes], check=True, timeout=300)
    signs = notes.read_text()
    assert signs.count("+") == 3 * 4
    assert max(2 * signs[:end].count("+") - end for end in range(len(signs))) <= 2
    assert samebits.status(run).last.digest == reference_digest(15) and samebits.verify(run).ok
