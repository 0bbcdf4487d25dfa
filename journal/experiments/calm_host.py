"""One real host through calm steps among stand-ins: each step's CPU seconds, by thread.

python journal/experiments/calm_host.py [STEPS] [HOSTS] [KEY=VALUE]...

It has four layers of the 2B model, and a vocabulary in proportion. Its frames have a real size.
"""

import os
import sys
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.one_host import leader, made_up
from benchmarks.one_host.__main__ import Run, be_the_agent, context_for
from samebits.config import LayoutWishes
from samebits.fleet import messages as m
from samebits.fleet.choose_shape import choose_shape
from samebits.job import Job, load
from samebits.layout.layout import HostShape
from samebits.system import machine, pages, processes
from samebits.system.inherited import Inherited
from samebits.system.loop import Loop
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen

SETTINGS = [
    *("model.layers=4", "model.vocab=4096", "train.batch=63", "train.delay=1"),
    *('train.precision="int8-full"', 'train.gradients="integer"', 'optimizer.kind="muon"'),
]


def seconds(pid):
    """By the names of processes."""
    found = Counter()
    for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
        name, rest = Path(f"/proc/{child}/stat").read_text().split("(")[1].split(")")
        found[name.rstrip("-0123456789")] += sum(map(int, rest.split()[11:13])) / 100
    return found


def idle():
    """The seconds for which this process's cores have had nothing to do."""
    lines = Path("/proc/stat").read_text().splitlines()
    return sum(int(lines[1 + core].split()[4]) for core in os.sched_getaffinity(0)) / 100


class CalmRun(Run):
    def calm_step(self, step):
        """The next step's leaf runs beside this one's update, commit and differences."""
        table, others = self._leader, self._others
        if step == 1:
            self._begin(1)
        self._wait("", lambda: table.result(step) and step + 1 in table.report.ready)
        passes, ended = table.result(step).seconds, time.time()
        self._begin(step + 1)
        self._loop.run(lambda: table.all_have(m.Summed, step))
        summed = time.time()
        table.decide(step)
        self._loop.run(lambda: all(table.all_have(x, step) for x in (m.Prepared, m.Stored)))
        squares, update = summed - ended, time.time() - summed
        table.saves = []
        table.vouch(m.Prepared, step)
        others.fetch([*table.tenures], step + 2, step + 1, len(others.members))
        return f"passes {passes:.2f}, squares {squares:.2f}, update {update:.2f}"

    def _begin(self, step):
        self._leader.publish(leaves_of=[step])
        tenures, id = self._leader.tenures, leader.try_of(step)
        self._others.send_frames(id, range(1, 63), tenures, made_up.USUAL_BYTES)

    def _wait(self, what, until=lambda: True):
        self._loop.run(lambda: until() and not self._others.unanswered)


def main(steps=6, hosts=32, *more):
    leader.QUANTA, leader.USUAL_QUANTUM = {}, float(os.environ.get("QUANTUM", 2.0**-4))
    job = load(Path("benchmarks/target.toml"), [*SETTINGS, *more])[0]
    spec, job, cores = job.spec, Job.stored(job.spec, job.data), machine.core_count()
    shape = choose_shape(spec, HostShape(cores, cores, 9 << 30), LayoutWishes(), 64)
    name, owners, _ = leader.placements(spec, int(hosts), 0)
    print(shape)
    pages.release_freed_buffers()
    inherited, sock = Inherited(), listen(Address(LOOPBACK, 0))
    with tempfile.TemporaryDirectory() as store:
        context = context_for(job, shape, name, store, sock)
        agent = processes.fork("agent", partial(be_the_agent, context, bool, inherited), inherited)
        try:
            real = m.Member(name, str(address_of(sock)), context.pair.public, name)
            run = CalmRun(Loop(), job, real, sorted(set(owners) - {name}), agent, None)
            run.start(owners, 0)
            for step in range(1, 1 + int(steps)):
                before, sent, began = seconds(agent.pid), run._others.frame_bytes, time.time()
                was_idle = idle()
                times = run.calm_step(step)
                used = {key: round(x, 2) for key, x in (seconds(agent.pid) - before).items()}
                sent = (run._others.frame_bytes - sent) / 1e6
                print(f"{step}: {time.time() - began:.1f} s, {times}, {sent:.0f} MB,", end=" ")
                print(f"idle {idle() - was_idle:.2f}", used, flush=True)
        finally:
            processes.end_all([agent])


if __name__ == "__main__":
    main(*sys.argv[1:])
