"""Takes one real host through two steps of a large fleet, for its memory, disk and time.

    python -m benchmarks.one_host benchmarks/targets/llama-9b.toml --hosts 64 --lose 32

It gets the shape and the shards that it would have among so many hosts. Stand-ins serve it weights,
and all send it their frames at once. It computes a leaf of each step. Between the two, and during a
full save, some hosts go: half of their shards are handed over, and half come from the store.

Its processes are killed if they take more than the planner allows, where a control group can be
made. The peaks leave out the pages of files. CONFIG may also be a file that --save-job has written.
"""

import os
import pickle
import signal
import socket
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

import click
from msgspec.structs import replace

from benchmarks import options
from benchmarks.one_host import made_up, stand_ins
from benchmarks.one_host.gauge import Gauge, Limit, WholeMachine
from benchmarks.one_host.leader import Leader, decision, placements, try_of
from benchmarks.one_host.stand_ins import StandIns
from samebits.cluster.host.activity import ActivityCounters
from samebits.cluster.host.fleet_processes import FleetContext, fork_fleet
from samebits.cluster.protocol.plans import GenerationPlan, Peer
from samebits.config import Checkpoints, Cluster, Evaluation, LayoutWishes
from samebits.fleet import messages as m
from samebits.fleet.choose_shape import choose_shape, memory_of
from samebits.fleet.shape import Shape
from samebits.job import Job, load
from samebits.layout.layout import HostShape
from samebits.optim.state_shards import shards_of
from samebits.planning.overhead import usable_bytes
from samebits.system import machine, pages, processes
from samebits.system.inherited import Inherited
from samebits.system.loop import Loop
from samebits.transport.addresses import LOOPBACK, Address, address_of, listen
from samebits.transport.key_pairs import KeyPair
from samebits.transport.pipes import Pipe

GIB = 2**30
WHOLE_FETCHES = 8  # hosts, since all that ask for a shard share one array


def context_for(job: Job, shape: Shape, name: str, store: str, sock: socket.socket) -> FleetContext:
    pair, me = KeyPair(os.urandom(32)), Peer(name, LOOPBACK, ())
    plan = GenerationPlan(1, (me,), (shape.ranks,), {}, None, 2, Checkpoints(), Evaluation(), "")
    plan = replace(plan, fleet=stand_ins.FLEET, shape=shape)
    where = job, made_up.Sink(store), Cluster(), stand_ins.SECRET, pair
    return FleetContext(*where, plan, me, sock.fileno(), ActivityCounters(1))


def be_the_agent(
    context: FleetContext, enter: Callable[[], None], inherited: Inherited, sock: socket.socket
) -> None:
    """It passes on the tables and the reports."""
    enter()
    children, loop = fork_fleet(context, inherited), Loop()
    leader = Pipe(loop, sock, lambda table: pipes[-1].send(table))
    pipes = [
        Pipe(loop, x.sock, leader.send, partial(lambda x: leader.send(f"A process {x.end()}."), x))
        for x in children
    ]
    loop.run()


class Run:
    def __init__(self, loop: Loop, job: Job, real: m.Member, names: list[str], agent, gauge: Gauge):
        self._loop, self._spec, self._gauge = loop, job.spec, gauge
        self._real, self._began = real.name, time.monotonic()
        self._others = StandIns(loop, job.spec, names, real)
        pipe = Pipe(loop, agent.sock, self._hear, partial(self._hear, "The agent has died."))
        self._leader = Leader(job.spec, real.name, self._others, pipe.send)

    def start(self, owners: list[str], leaves: int) -> None:
        leader, others = self._leader, self._others
        leader.owners = [m.Ownership(host, leader.serial()) for host in owners]
        leader.publish()
        self._wait("initial state", lambda: leader.all_have(m.Settled, 0))
        leader.saves.append(0)
        leader.vouch(m.Settled, 0)
        others.fetch([*leader.tenures], 1, None, WHOLE_FETCHES)
        leader.publish(leaves_of=range(1, 1 + leaves))
        self._wait("weights", lambda: 1 in leader.report.ready)

    def step(self, step: int, has_leaf: bool, chain: tuple) -> None:
        leader, others = self._leader, self._others
        if has_leaf and step == 1:
            self._wait("leaf 1, until it sends", lambda: others.frame_bytes)
        opens = step + self._spec.open_steps  # with this step's commit
        if has_leaf and step > 1 and not self._spec.train.delay:
            leader.publish(leaves_of=[step])
        for each in range(step, opens):
            leaves = range(1, self._spec.leaves(each))
            others.send_frames(try_of(each), leaves, leader.tenures, _frame_bytes(each))
        self._wait(f"frames through step {opens - 1}")
        if has_leaf:
            self._wait(f"leaf {step}", lambda: leader.result(step))
            click.echo(f"  its passes took {leader.result(step).seconds:.1f} s")
        others.send_frames(try_of(step), range(1), leader.tenures, _frame_bytes(step))
        self._wait("totals", lambda: leader.all_have(m.Summed, step))
        leader.decide(step)
        kinds = m.Prepared, m.Stored
        self._wait("update, increment", lambda: all(leader.all_have(x, step) for x in kinds))
        if step == 1:
            self._wait("the rest of the first save", lambda: leader.all_have(m.Written, 0))
        leader.chain, leader.saves = chain, [step]
        leader.vouch(m.Prepared, step)
        others.fetch([*leader.tenures], opens, opens - 1, len(others.members))
        self._wait(f"commit {step}, differences")

    def lose(self, owners: list[str], handed: list[int]) -> None:
        leader = self._leader
        leaving = {leader.owners[shard].host for shard in handed}
        gone = {each.host for each in leader.owners} - set(owners)
        self._others.lose([*gone - leaving])
        for shard, (host, was) in enumerate(zip(owners, leader.owners, strict=True)):
            if host != was.host:
                leader.owners[shard] = m.Ownership(
                    host, leader.serial(), was.host * (shard in handed)
                )
        leader.unvouch()
        leader.publish()
        self._wait("acquiring shards", lambda: leader.all_have(m.Settled, 1))
        leader.owners = [replace(each, donor="") for each in leader.owners]
        self._others.lose([*leaving])
        leader.vouch(m.Settled, 1)

    def finish(self) -> None:
        self._wait("full save", lambda: self._leader.all_have(m.Written, 2))
        click.echo(f"The host sent {self._others.frame_bytes / 1e9:.1f} GB of frames.")

    def _wait(self, what: str, until: Callable[[], object] = lambda: True) -> None:
        began = time.monotonic()
        try:
            self._loop.run(lambda: until() and not self._others.unanswered)
        finally:
            used, now = self._gauge.take(), time.monotonic()
            sizes = (used[x] / GIB for x in ("memory", "host", "disk", "read", "written"))
            click.echo(
                f"{what:<26}{now - began:7.0f}{''.join(f'{x:9.2f}' for x in sizes)}"
                f"{used['rank_seconds']:9}{used['host_seconds']:9}"
            )

    def _hear(self, message: object) -> None:
        if not isinstance(message, m.Report):
            raise click.ClickException(str(message))
        self._leader.on_report(message)


def _frame_bytes(step: int) -> float:
    return made_up.FIRST_BYTES if step == 1 else made_up.USUAL_BYTES


def limit_to(nbytes: int) -> Limit | WholeMachine:
    try:
        limit = Limit(nbytes)
    except OSError as error:
        click.echo(f"No limit is enforced, and the peaks are the whole machine's: {error}")
        return WholeMachine()
    click.echo(f"The limit is {nbytes / GIB:.2f} GiB.")
    return limit


@click.command(help=__doc__)
@click.argument("config", type=Path)
@options.overrides
@click.option("--ranks", default=8)
@click.option("--memory", "gib", type=float, help="The host's, in GiB. By default, what is free.")
@click.option("--limit", "limit_gib", type=float, help="In place of what the planner allows.")
@click.option("--no-limit", is_flag=True, help="Makes no control group.")
@click.option("--hosts", default=64)
@click.option("--lose", default=1, help="So many hosts go.")
@click.option("--leaves", default=2, help="For the real host to compute: 0, 1 or 2.")
@click.option("--save-job", type=Path, help="Only write the job, for a machine without PyTorch.")
def main(config, overrides, ranks, gib, limit_gib, no_limit, hosts, lose, leaves, save_job):
    job = (
        load(config, ["train.ramp=[]", *overrides])[0]
        if config.suffix == ".toml"
        else pickle.loads(config.read_bytes())
    )
    spec, job = job.spec, Job.stored(job.spec, job.data)  # without any starting weights
    if save_job:
        save_job.write_bytes(pickle.dumps(job))
        return
    host = HostShape(ranks, ranks, int(gib * GIB) if gib else machine.available_memory())
    shape, shards = choose_shape(spec, host, LayoutWishes(), hosts), shards_of(spec)
    planned = memory_of(spec, shape, hosts)
    name, before, after = placements(spec, hosts, lose)
    ours = [[x for x in shards if owners[x.number] == name] for owners in (before, after)]
    acquired = sorted((x for x in ours[1] if before[x.number] != name), key=lambda x: -x.size)
    click.echo(f"{machine.processor()}\n{shape}")
    click.echo(", ".join(f"{key} {size / GIB:.2f}" for key, size in planned._asdict().items()))
    click.echo(
        "It owns {:,} values, and then {:,}.".format(*(sum(x.size for x in y) for y in ours))
    )
    pages.release_freed_buffers()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Terminated."))
    with ExitStack() as stack:
        store = stack.enter_context(tempfile.TemporaryDirectory())
        most = int(limit_gib * GIB) if limit_gib else usable_bytes(host)
        limit = WholeMachine() if no_limit else limit_to(most)
        stack.callback(limit.close)
        inherited, sock = Inherited(), listen(Address(LOOPBACK, 0))
        context = context_for(job, shape, name, store, sock)
        agent = processes.fork(
            "agent", partial(be_the_agent, context, limit.enter, inherited), inherited
        )
        stack.callback(processes.end_all, [agent])
        # An increment that lacks some of a parameter's rows can't be read.
        stored = [x for x in acquired[::2] if x.shape == x.info.shape] or ours[0][:1]
        chain = made_up.write_chain(made_up.SparseStore(store), spec, stored, decision(spec, 1))
        gauge, loop = Gauge(limit, agent.pid), stack.enter_context(closing(Loop()))
        real = m.Member(name, str(address_of(sock)), context.pair.public, name)
        run = Run(loop, job, real, sorted(set(before) - {name}), agent, gauge)
        click.echo(f"{'':<26}{'':>7}{'peak GiB':>27}{'disk GiB':>18}{'CPU seconds':>18}")
        columns = "all", "host", "disk", "read", "written", "ranks", "host"
        click.echo(f"{'':<26}{'seconds':>7}{''.join(f'{x:>9}' for x in columns)}")
        run.start(before, leaves)
        run.step(1, leaves > 0, chain)
        run.lose(after, [shard.number for shard in acquired if shard not in stored])
        run.step(2, leaves > 1, chain)
        run.finish()
        click.echo(
            f"The peak was {gauge.most / GIB:.2f} GiB, of {planned.total / GIB:.2f} planned."
        )


if __name__ == "__main__":
    main()
