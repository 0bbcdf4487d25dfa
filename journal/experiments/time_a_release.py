"""Times `samebits train` of the installed release, from outside, on one or more jobs.

    python journal/experiments/time_a_release.py CORES SHAPE:HOSTS:STEPS[:OVERRIDE...] ...

A shape is the name of a config in benchmarks/, or a path that ends in .toml.
It uses only commands that every release has. For each job it prints the committed tokens a second
from launch to exit, and from the end of step 2 to the end of the last step. Then come the seconds
until step 1 had ended, the seconds after the last step, and a hash of all the steps' digests.
"""

import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time

SAMEBITS = [sys.executable, "-m", "samebits"]
WARM_UP = 2


def time_job(job: str, run: str) -> str:
    shape, hosts, until, *overrides = job.split(":")
    config = shape if shape.endswith(".toml") else f"benchmarks/{shape}.toml"
    command = [*SAMEBITS, "train", config, "--run", run]
    command += ["--hosts", hosts, "--until", until, *(f"--set={each}" for each in overrides)]
    ended = {}
    began = time.perf_counter()
    environment = os.environ | {"PYTHONUNBUFFERED": "1"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        for line in process.stdout:
            if step := re.match(r"step +(\d+)", line):
                ended[int(step[1])] = time.perf_counter() - began
    seconds = time.perf_counter() - began
    if process.returncode:
        raise SystemExit(f"{job} ended with code {process.returncode}.")

    log = subprocess.check_output([*SAMEBITS, "log", run, "--json"], text=True)
    steps = [json.loads(line) for line in log.splitlines()]
    whole = sum(step["tokens"] for step in steps) / seconds
    first = min(step for step in ended if step >= WARM_UP)
    last = max(ended)
    steady = sum(step["tokens"] for step in steps[first:last]) / (ended[last] - ended[first])
    digests = hashlib.sha256("".join(step["digest"] for step in steps).encode()).hexdigest()
    edges = f"{min(ended.values()):.1f} {seconds - ended[last]:.1f}"
    return f"{whole:.0f} {steady:.0f} {edges} {digests[:8]}"


cores, *jobs = sys.argv[1:]
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: int(cores)])
for number, job in enumerate(jobs, 1):
    with tempfile.TemporaryDirectory() as folder:
        print(number, time_job(job, f"{folder}/run"), flush=True)
