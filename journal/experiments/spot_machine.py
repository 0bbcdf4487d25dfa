"""Plays one real machine's part in the spot benchmark's seeded fleet.

    python journal/experiments/spot_machine.py SEED CHANGES MACHINES INDEX START COMMAND...

START is the Unix time at which the churn begins, and COMMAND joins the job. A machine that is taken
away is paused, so that it goes silent, and is killed just before its next life.
"""

import math
import subprocess
import sys
import time

from benchmarks.spot.schedule import plan

GAP = 240
seed, changes, machines, index, start = map(int, sys.argv[1:6])


def wait_until(second, what):
    time.sleep(max(0, start + second - time.time()))
    print(round(time.time(), 2), what, flush=True)


def signal_session(host, name):
    subprocess.run(["pkill", f"-{name}", "--session", str(host.pid)], check=False)


host = None
for life in plan(seed, changes, GAP, machines):
    if life.core != index:
        continue
    wait_until(life.comes, "comes")
    if host:
        signal_session(host, "KILL")
        host.wait()
    host = subprocess.Popen(sys.argv[6:], start_new_session=True)
    if life.warned < life.taken:
        wait_until(life.warned, "warned")
        host.terminate()
    if life.taken < math.inf:
        wait_until(life.taken, "taken")
        signal_session(host, "STOP")
