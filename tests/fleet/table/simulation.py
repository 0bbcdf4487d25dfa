"""Runs the real table with toy hosts, on a network that loses, delays and reorders messages.

Every commit is checked against what the hosts really hold. To see one seed's faults and commits:

    python -m tests.fleet.table.simulation 17
"""

import math
import sys
from functools import cache, partial
from random import Random

from msgspec import msgpack

from samebits import Optimizer
from samebits.config import Evaluation
from samebits.fleet import messages as m
from samebits.fleet.table.hosts import FleetHost
from samebits.fleet.table.scores import Scoring
from samebits.fleet.table.steps import digest_of
from samebits.fleet.table.table import FleetTable
from samebits.optim.state_shards import shards_of
from samebits.store.log.parts import Checkpoint
from tests.fleet.table import toy_hosts
from tests.fleet.table.toy_hosts import ToyHost
from tests.training.harness import job_of, llama

TICK, PATIENCE, WATCHDOG, SILENCE, COMMIT_SECONDS = 0.25, 15.0, 60.0, 3.0, 0.5
LEAVES, LEAF_SECONDS, SAVE_EVERY = 12, 4.0, 5
MANY_LEAVES = 48  # for parcels. They are quicker, so that a step takes as long.
HELD_OUT_ROWS = {"eval": 9, "eval/few": 4}


@cache
def toy_spec(delay=1, leaves=LEAVES):
    train = {"batch": leaves, "leaf_rows": 1, "gradients": "integer", "delay": delay}
    return job_of(*llama(layers=2), Optimizer(kind="muon"), **train).spec


class World:
    """The first host leads. `loss` is the part of all messages that never arrives.

    With `score_every`, the job has held-out data. So many of the hosts have `sums`.
    """

    def __init__(self, hosts=4, seed=0, loss=0.0, spools=True, score_every=0, delay=1, sums=0.0):
        self.leaves, self.sums = MANY_LEAVES if sums else LEAVES, sums
        self.spec = toy_spec(delay, self.leaves)
        self.score_every, self.masters_of = score_every, toy_hosts.masters_of
        self.random, self.loss, self.spools = Random(seed), loss, spools
        self.now, self.shards = 0.0, shards_of(self.spec)
        self.hashes_of = partial(toy_hosts.hashes_of, open_steps=self.spec.open_steps)
        self.commit_seconds = COMMIT_SECONDS
        self.squares = lambda shard: "1"
        self.hosts, self.members, self.heard = {}, {}, {}
        self.cuts, self.store, self.in_flight = set(), set(), []
        self.acquisitions, self.passes, self.senders = [], [], {}
        self.commits, self.dropped, self.story = [], {}, []
        self.chain, self.generation, self.started = (), 0, 0
        self.named = {}  # each host's last step as an author, or None while it is a member
        for _ in range(hosts):
            self.join()
        self.elect()

    @property
    def step(self):
        return self.chain[-1].step if self.chain else 0

    def note(self, text):
        self.story.append(f"{self.now:7.2f}  {text}")

    def join(self, leaf_seconds=None):
        self.started += 1
        name = f"h{self.started}"
        seconds = leaf_seconds or LEAF_SECONDS * LEAVES / self.leaves * self.random.uniform(
            0.8, 1.25
        )
        self.hosts[name] = self.members[name] = ToyHost(self, name, seconds, self.spools)
        self.hosts[name].has_sum = bool(self.sums) and self.random.random() < self.sums
        self.heard[name], self.named[name] = self.now, None
        return name

    def kill(self, name):
        self.hosts.pop(name, None)

    def give_notice(self, name, seconds):
        self.hosts[name].leaves_at = min(self.hosts[name].leaves_at, self.now + seconds)

    def elect(self):
        self.generation += 1
        self.leader, self.committing = next(iter(self.hosts)), None
        where = self.leader, self.generation, 1, self.chain
        scoring = Scoring(Evaluation(self.score_every), HELD_OUT_ROWS) if self.score_every else None
        self.table = FleetTable(
            self.spec, *where, 300, PATIENCE, WATCHDOG, self.now, scoring=scoring
        )
        self.heard = dict.fromkeys(self.heard, self.now)

    def reach(self, source, target):
        host = self.hosts.get(target)
        is_up = host and host.wakes_at <= self.now and (source, target) not in self.cuts
        return host if is_up else None

    def run(self, seconds):
        for _ in range(round(seconds / TICK)):
            self._tick()

    def run_to(self, step, limit=400):
        deadline = self.now + limit
        while self.step < step and not self.table.failure:
            assert self.now < deadline, "\n".join([*self.story, f"no step {step}"])
            self._tick()

    def _tick(self):
        self.now += TICK
        for name in [name for name, host in self.hosts.items() if host.leaves_at <= self.now]:
            self.kill(name)
        due = [each for each in self.in_flight if each[0] <= self.now]
        self.in_flight = [each for each in self.in_flight if each[0] > self.now]
        for _, name, message in due:
            if isinstance(message, m.Table) and (host := self.reach("", name)):
                host.on_table(message)
            elif isinstance(message, m.Report) and self.leader in self.hosts:
                self.heard[name] = self.now
                self.table.on_report(name, message, self.now)
        for name, host in self.hosts.items():
            if host.wakes_at <= self.now:
                host.tick()
                self._send(name, host.report())
        if self.leader in self.hosts:
            self._lead()
        elif self.now > self.heard[self.leader] + SILENCE:
            self.elect()

    def _send(self, name, message):
        if self.random.random() >= self.loss:
            delay = TICK * (self.random.choice([1, 1, 1, 2, 5]) if self.loss else 1)
            decoded = msgpack.decode(msgpack.encode(message), type=m.Table | m.Report)
            self.in_flight.append((self.now + delay, name, decoded))

    def _lead(self):
        table = self.table
        silent = [name for name in self.members if self.now - self.heard[name] > SILENCE]
        self.dropped |= table.to_drop()
        for name in [*silent, *table.released(self.now), *table.to_drop()]:
            if len(self.hosts) > 1 and self.members.pop(name, None):
                self.note(f"{name} goes: {table.to_drop().get(name, '')}")
                self.named[name] = self.step + self.spec.open_steps + 1
                self.kill(name)
        if self.leader not in self.hosts:
            return
        hosts = (FleetHost(m.Member(x, x, b""), 1, h.leaves_at) for x, h in self.members.items())
        table.set_members(hosts, self.now)
        table.advance(self.now)
        self._commit()
        is_beat = self.now % 1 == 0
        for name in list(self.members) if is_beat else table.hosts_with_news():
            self._send(name, table.table_for(name))

    def _commit(self):
        table = self.table
        if self.committing and self.now >= self.committing[0]:
            record, self.committing = self.committing[1], None
            places = self.chain[0].place, self.chain[-1].place
            self.chain += (Checkpoint(record.step, self.generation, record.digest, "", *places),)
            self.commits.append((self.now, record))
            self.note(f"step {record.step}")
            table.on_committed(self.chain)
            if record.step % SAVE_EVERY == 0:
                table.begin_save()
        elif self.committing:
            return
        elif whole := table.take_whole_step(self._authors(), self.now):
            self._check(whole.record.step, whole.record.digest, whole.files)
            self._check_the_step(whole.record)
            self.committing = self.now + self.commit_seconds, whole.record
        elif save := table.whole_save():
            self._check(*save)
            later = (each for each in self.chain if each.step > save.step)
            self.chain = Checkpoint(save.step, self.generation, save.digest, ""), *later
            table.on_saved(save.step, self.chain)

    def _authors(self):
        return [name for name, last in self.named.items() if last is None or last > self.step]

    def _check(self, step, digest, files):
        numbers = range(len(self.shards))
        assert digest == digest_of([toy_hosts.hashes_of(shard, step) for shard in numbers])
        assert [file.rank for file in files] == [*numbers], "each shard has one file"
        assert {(file.step, file.generation) for file in files} == {(step, self.generation)}
        assert self.store.issuperset(files), "files are durable before their commit"

    def _check_the_step(self, record):
        assert record.step == self.step + 1
        assert (record.tokens / 3, sum(record.rows)) == (self.leaves,) * 2, "each leaf counts once"
        assert abs(record.loss - (self.leaves + 1) / 6) < 1e-6
        assert self.senders[record.step] <= set(self._authors()), "the log names all who began it"
        scores = record.eval_loss, record.metrics.get("eval/few/loss")
        is_scored = self.score_every and record.step % self.score_every == 0
        expected = (record.step + 4, record.step + 10.5) if is_scored else (None, None)
        assert scores == expected, "each held-out leaf counts once, and read the committed masters"
        assert not (is_scored and any(x[1].step > record.step for x in self.passes)), (
            "no later leaf"
        )


def storm(seed, seconds=150, score_every=0, delay=1, sums=0.0, is_ahead=False):
    """Random faults, and then calm, in which the job must go on.

    If it `is_ahead`, commits are slow, and some owners prepare wrong bits before they are lost.
    """
    random = Random(seed)
    hosts, loss, spools = random.randint(2, 7), random.choice([0, 0.1]), random.random() < 0.7
    world = World(hosts, seed, loss, spools, score_every, delay, sums)
    if is_ahead:
        world.commit_seconds = random.choice([2, 6, 20])
    while world.now < seconds:
        world.run(random.choice([0.25, 1, 3, 8, 20]))
        names = list(world.hosts)
        name, other = random.choice(names), random.choice(names)
        kinds = ["join", "join", "kill", "half", "notice", "pause", "cut", "elect", "stick"]
        kinds += ["err"] * 3 * is_ahead
        staying = [x for x in names if x != name and world.hosts[x].leaves_at == math.inf]
        kind = random.choice(kinds) if len(staying) > 1 else "join"
        world.note(f"{kind} {name} {other}")
        match kind:
            case "join":
                world.join(random.choice([None, None, 40.0]))
            case "kill":
                world.kill(name)
            case "half":
                for each in random.sample(staying, len(staying) // 2):
                    world.kill(each)
            case "notice":
                world.give_notice(name, random.choice([1, 8, 30]))
            case "pause" if name != world.leader:
                world.hosts[name].wakes_at = world.now + random.choice([1, 2, 10])
            case "cut" if name != other:
                world.cuts.add((name, other))
            case "elect":
                world.elect()
            case "stick":
                world.hosts[name].is_stuck = True
            case "err":
                world.hosts[name].is_wrong = True
                world.run(random.choice([8, 20, 40]))
                world.kill(name)
    world.join()
    world.join()
    world.run_to(world.step + 3, limit=900)
    assert not world.table.failure
    return world


if __name__ == "__main__":
    print(*storm(int(sys.argv[1])).story, sep="\n")
