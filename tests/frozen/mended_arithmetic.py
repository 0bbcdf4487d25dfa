"""How mended_arithmetic/ was made, once. Don't make it again.

Its script's jobs each meet arithmetic that was mended after 0.5.0. That release made the runs in
`before`, and the next one the specs in `after`. A text file has all of a job's steps.
"""

import runpy
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.frozen.later_runs import steps_of

STORED = Path(__file__).with_suffix("")
SCRIPT, SAVED, STEPS = STORED / "script.py", 4, 8
JOBS = runpy.run_path(str(SCRIPT))["JOBS"]


def run_script(folder, until):
    """In its own process, since those releases hashed each file of the user's that was loaded."""
    main = "import runpy, socket, sys; socket.gethostname = lambda: 'host'; "
    main += "runpy.run_path(sys.argv.pop(1), run_name='__main__')"
    subprocess.run([sys.executable, "-c", main, SCRIPT, folder, str(until), *JOBS], check=True)


def make(name):
    run_script(STORED / name, SAVED)
    with tempfile.TemporaryDirectory() as folder:
        run_script(copy := shutil.copytree(STORED / name, Path(folder, name)), STEPS)
        for job in JOBS:
            (STORED / name / f"{job}.txt").write_text(steps_of(copy / job))
    for run in (STORED / name / job for job in JOBS):
        if name == "after":
            shutil.copy(*run.glob("specs/*"), run.with_suffix(".json"))
        shutil.rmtree(run if name == "after" else run / "cluster")


if __name__ == "__main__":
    make(sys.argv[1])
