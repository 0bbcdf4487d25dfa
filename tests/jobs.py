"""Small jobs, and the command line as a user runs it."""

import subprocess
import sys
from pathlib import Path

import msgspec
from msgspec.structs import replace

from samebits.job import load
from samebits.sources import Sources

ROOT = Path(__file__).parents[1]
TINY = ROOT / "examples" / "tiny.toml"
SMALLER = {
    "model.dim": 32,
    "model.heads": 4,
    "model.kv_heads": 2,
    "model.ffn": 48,
    "data.seq": 8,
    "train.batch": 6,
    "train.steps": 12,
    "schedule.warmup": 4,
}


def small_job(**changes):
    """Keys are config keys with `__` for the dot."""
    return load(TINY, SMALLER | {k.replace("__", "."): v for k, v in changes.items()})[0]


def samebits(*arguments, **options):
    command = [sys.executable, "-m", "samebits", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False, **options)


def without(sources, *fields):
    """The sources as a release that didn't record these fields had them."""
    return replace(sources, **{field: getattr(Sources(), field) for field in fields})


def with_moved_paths(sources, old, new):
    encoded = msgspec.json.encode(sources).replace(str(old).encode(), str(new).encode())
    return msgspec.json.decode(encoded, type=Sources)
