"""A job that loads a chain of checkpoints has only so many reads open at the store."""

import subprocess
import sys

import pytest

import samebits

SCRIPT = """
import os, sys, time
import samebits
from samebits.store.log import loading
from samebits.store.backends.directory import Directory

loading.READS_A_JOB = 4
config, run, notes = sys.argv[1:]
read_into = Directory.read_into

def noted(*arguments):
    file = os.open(notes, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(file, b"+")
    time.sleep(0.01)
    done = read_into(*arguments)
    os.write(file, b"-")
    os.close(file)
    return done

Directory.read_into = noted
samebits.train(config, run, hosts=2, ranks=4, threads=1, until=6)
"""
CONFIG = """
model = { kind = "llama", dim = 64, layers = 2, heads = 4, ffn = 128, vocab = 256 }
data = { kind = "zipf", seq = 16 }
train = { steps = 6, batch = 4, gradients = "integer" }
"""


@pytest.mark.slow
def test_only_four_read_at_once(tmp_path):
    config, run, notes = tmp_path / "job.toml", tmp_path / "run", tmp_path / "notes"
    config.write_text(CONFIG)
    samebits.train(config, run, ranks=3, threads=1, until=4)
    subprocess.run([sys.executable, "-c", SCRIPT, config, run, notes], check=True, timeout=300)
    signs = notes.read_text()
    assert 2 <= max(2 * signs[:end].count("+") - end for end in range(len(signs))) <= 4
    samebits.train_reference(config, tmp_path / "reference")
    assert samebits.status(run).last.digest == samebits.status(tmp_path / "reference").last.digest
