"""Runs examples/slurm.sbatch through faults, on a real Slurm of three nodes on this machine.

It takes minutes and needs root on Debian 12, so it is not part of the suite. Nothing is installed:

    mkdir /tmp/slurm && cd /tmp/slurm
    apt-get download slurmctld slurmd slurm-client slurm-wlm-basic-plugins libhwloc15
    for package in *.deb; do dpkg -x $package packages; done
    unshare --net --pid --fork --kill-child --mount-proc \
        $CLONE/.venv/bin/python $CLONE/tests/schedulers/slurm.py packages work

The daemons check nobody's identity, so they run only in a network that has nothing but loopback.
"""

import argparse
import os
import re
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

from samebits.errors import Refused
from samebits.store.log.run_log import RunLog

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
NODES = ["n1", "n2", "n3"]
CONFIG = """
ClusterName=samebits
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthType=auth/none
CredType=cred/none
# A requeued job waits for its old credential to expire.
AuthInfo=cred_expire=10
PluginDir={libraries}/slurm-wlm
PlugStackConfig={folder}/plugstack.conf
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
StateSaveLocation={folder}/state
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
SlurmdSpoolDir={folder}/%n
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=2,bf_interval=2
NodeName=n[1-3] NodeHostname={host} NodeAddr=127.0.0.1 Port=[7001-7003] CPUs=2 RealMemory=1000
PartitionName=all Nodes=ALL Default=YES
"""


def output(*command):
    return subprocess.run(
        list(map(str, command)), check=True, stdout=subprocess.PIPE
    ).stdout.decode()


def until(what, condition):
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"FAILED: waited in vain until {what}")
        time.sleep(0.2)


def check(what, holds):
    if not holds:
        sys.exit(f"FAILED: {what}")
    print(f"ok: {what}", flush=True)


def saved(state):
    return state.step in [checkpoint.step for checkpoint in state.checkpoints]


def start_slurm(packages, folder):
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        sys.exit("Run this under `unshare --net`, as its docstring says.")
    output("ip", "link", "set", "lo", "up")
    # Slurm asks the resolver for configured addresses, and 127.0.0.1 does not count as one.
    output("ip", "address", "add", "127.0.0.2/8", "dev", "lo")
    programs, libraries = packages / "usr/sbin", next(packages.glob("usr/lib/*-linux-gnu"))
    config = CONFIG.format(host=socket.gethostname(), libraries=libraries, folder=folder)
    (folder / "slurm.conf").write_text(config)
    os.environ |= {
        "SLURM_CONF": str(folder / "slurm.conf"),
        "LD_LIBRARY_PATH": f"{libraries}:{libraries}/slurm-wlm",
        "PATH": f"{packages}/usr/bin:{Path(sys.executable).parent}:{os.environ['PATH']}",
    }
    for name in ("state", *NODES):
        (folder / name).mkdir()
    commands = [[programs / "slurmctld-wlm", "-D"]]
    commands += [
        [programs / "slurmd-wlm", "-D", "-N", node, "-d", programs / "slurmstepd-wlm"]
        for node in NODES
    ]
    with (folder / "daemons.log").open("ab") as log:
        return [subprocess.Popen(command, stdout=log, stderr=log) for command in commands]


class Job:
    def __init__(self, script, run, *arguments):
        self.run = run
        line = [script, EXAMPLES / "tiny.toml", run, *arguments]
        self.id = output("sbatch", "--parsable", f"--nodes={len(NODES)}", *line).strip()

    def field(self, name):
        return re.search(rf"\b{name}=(\S+)", output("scontrol", "show", "job", self.id))[1]

    def ends(self, state, restarts):
        until(f"the job is {state}", lambda: self.field("JobState") == state)
        time.sleep(3)  # It could still requeue itself.
        return (self.field("JobState"), self.field("Restarts")) == (state, str(restarts))

    def state(self):
        return RunLog.open(self.run).state

    def trains(self, hosts, after=0):
        """Waits for a new step by this many hosts, in a generation later than `after`."""

        def formed():
            try:
                state = self.state()
            except Refused:  # No host has started the run yet.
                return False
            return state.live and state.generation > after and len(state.current.hosts) == hosts

        until(f"{hosts} hosts are in the job", formed)
        logged = self.state().step  # After a fault, the steps up to this one are redone first.
        until("they take a new step", lambda: self.state().step > logged)
        return self.state().generation

    def saves_and_returns(self, why, restarts):
        until(f"the job is requeued {why}", lambda: self.field("Restarts") == str(restarts))
        until("its hosts have gone", lambda: self.field("JobState") == "PENDING")
        state = self.state()
        check(f"it saves its last step {why}", saved(state))
        output("scontrol", "update", f"JobId={self.id}", "TimeLimit=24:00:00")
        return self.trains(3, state.generation)

    def process(self, node, program):
        """The id of the outermost process of this job's task on `node` that runs `program`."""
        for folder in sorted(Path("/proc").glob("[0-9]*"), key=lambda path: int(path.name)):
            try:
                variables = (folder / "environ").read_text().split("\0")
                words = (folder / "cmdline").read_text().split("\0")
            except OSError:
                continue
            ours = {f"SLURM_JOB_ID={self.id}", f"SLURMD_NODENAME={node}", "SLURM_STEP_ID=0"}
            if ours <= set(variables) and program in words:
                return int(folder.name)
        raise LookupError(f"{node} runs no {program}")


def try_faults(script, folder):
    run, options = folder / "run", ["--ranks=1", "--threads=1", "--set=train.steps=100000"]

    job = Job(script, run, *options, "--set=train.batch=0")
    check("a bad config fails, and is not requeued", job.ends("FAILED", restarts=0))

    # A step of several seconds shows whether Slurm leaves the hosts time to end it.
    job = Job(script, folder / "slow", *options, "--set=train.batch=8192")
    job.trains(3)
    output("scancel", job.id)
    check("a cancelled job stays cancelled", job.ends("CANCELLED", restarts=0))
    state = job.state()
    check("it ends a slow step, and saves it", saved(state))

    job = Job(script, run, *options)
    generation = job.trains(3)
    os.kill(job.process("n2", "join"), signal.SIGKILL)
    generation = job.trains(3, generation)
    check("a killed host is started again in place", job.field("Restarts") == "0")

    output("scontrol", "requeue", job.id)  # as a preemption does
    generation = job.saves_and_returns("on request", restarts=1)

    for process in [job.process("n3", "host"), job.process("n3", "join")]:
        os.kill(process, signal.SIGKILL)
    job.trains(2, generation)
    check("the others go on without a lost task", job.field("Restarts") == "1")

    output("scontrol", "update", f"JobId={job.id}", "TimeLimit=9")
    generation = job.saves_and_returns("before its time limit", restarts=2)

    output("scancel", "--signal=TERM", job.id)
    generation = job.saves_and_returns("after a signal", restarts=3)

    output("scontrol", "update", "NodeName=n3", "State=DOWN", "Reason=test")
    job.trains(2, generation)
    check("the others go on without a failed node", job.field("Restarts") == "3")

    output("scancel", job.id)
    check("it can be cancelled with a node down", job.ends("CANCELLED", restarts=3))
    state = job.state()
    check("it saves its last step when cancelled", saved(state))

    output("scontrol", "update", "NodeName=n3", "State=RESUME")
    last = state.step + 20
    job = Job(script, run, *options, f"--until={last}")
    check("a job that reaches its last step completes", job.ends("COMPLETED", restarts=0))

    output("samebits", "train", EXAMPLES / "tiny.toml", "--run=alone", "--ranks=1",
           options[-1], f"--until={last}")  # fmt: skip
    ours, alone = ([step.digest for step in RunLog.open(url).steps()] for url in (run, "alone"))
    check(f"all {last} digests equal one process's", len(ours) == last and ours == alone)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("packages", type=Path, help="where Debian's packages are unpacked")
    parser.add_argument("folder", type=Path, help="a new folder for Slurm's state and the runs")
    parser.add_argument("--script", type=Path, default=EXAMPLES / "slurm.sbatch")
    given = parser.parse_args()
    packages, folder, script = (p.resolve() for p in (given.packages, given.folder, given.script))
    folder.mkdir()
    os.chdir(folder)
    daemons = start_slurm(packages, folder)
    try:
        until("the nodes are up", lambda: output("sinfo", "-h", "-o%D %T").strip() == "3 idle")
        try_faults(script, folder)
    finally:
        for daemon in daemons:
            daemon.terminate()
            daemon.wait()


if __name__ == "__main__":
    main()
