"""Times eval, score and generate on hosts of one core: `across_hosts.py MODEL FOLDER`."""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics

MODEL, FOLDER = sys.argv[1], Path(sys.argv[2])
CORES = sorted(os.sched_getaffinity(0))[:3]
IN_PYTHON = """
import json, sys, samebits
texts = [json.loads(line)["text"] for line in open(sys.argv[2])]
options = {"scratch": sys.argv[4]} if sys.argv[3:] else {}
print(samebits.score(sys.argv[1], texts, precision="int8", **options))
"""


def texts(count):
    """Lengths with a heavy tail."""
    rng, whole, path = random.Random(count), " ".join(topics.values()), FOLDER / f"{count}.jsonl"
    starts = [rng.randrange(len(whole) - 9000) for _ in range(count)]
    found = [whole[at : at + min(int(100 * rng.paretovariate(1.1)), 8000)] for at in starts]
    path.write_text("\n".join(json.dumps({"text": each}) for each in found))
    return path


def timed(line, hosts, kill_after=None):
    """The seconds, the outputs, and the most MiB that a process held. `hosts` lists their cores."""
    began = time.monotonic()
    started = [
        subprocess.Popen(
            ["taskset", "-c", ",".join(map(str, cores)), sys.executable, *map(str, line)],
            stdout=(out := tempfile.TemporaryFile()),  # noqa: SIM115
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        ).__dict__
        | {"out": out}
        for cores in hosts
    ]
    if kill_after:
        time.sleep(kill_after)
        os.killpg(started.pop()["pid"], signal.SIGKILL)
    peak = max(os.wait4(each["pid"], 0)[2].ru_maxrss for each in started) >> 10
    outputs = {os.pread(each["out"].fileno(), 1 << 24, 0) for each in started}
    return time.monotonic() - began, outputs, peak


def compare(name, line, more=(), kill=False):
    def on_hosts(**options):
        scratch = tempfile.mkdtemp(dir=FOLDER)
        return timed([*line, *more, "--scratch", scratch], [[core] for core in CORES], **options)

    runs = {"3 cores": timed(line, [CORES]), "3 hosts": on_hosts()}
    if kill:
        runs["one killed halfway"] = on_hosts(kill_after=runs["3 hosts"][0] / 2)
    (output,) = set.union(*(run[1] for run in runs.values()))
    assert output
    print(name, *(f"| {k}: {s:.1f} s, {peak} MiB" for k, (s, _, peak) in runs.items()), flush=True)


def command(name, *arguments):
    return ["-m", "samebits", name, MODEL, *arguments, "--json", "--precision", "int8"]


small, large = texts(12), texts(300)
compare("score, small", command("score", small))
compare("score, large", command("score", large), kill=True)
compare("score in Python, large", ["-c", IN_PYTHON, MODEL, large])
compare("eval, small", command("eval", small, "--seq", 128))
compare("eval, large", command("eval", large, "--seq", 512), kill=True)
split = "--tp", 3, "--address", "127.0.0.1"
for tokens in 1, 101:
    compare(f"generate {tokens}", command("generate", "In 1969", "--max-tokens", tokens), split)
prompts = [json.loads(line)["text"][:1500] for line in large.read_text().splitlines()[:24]]
prompts = [f"Text: {each}" for each in prompts]
compare("generate 24 x 32", command("generate", *prompts, "--max-tokens", 32), split)
