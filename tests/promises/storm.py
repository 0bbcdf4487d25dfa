"""One job's life on real processes: refusals, rounds of faults with calms between, and an end.

The seed fixes the job and the kinds of fault. Where each one lands is up to the machine.
"""

import json
import math
import random
import re
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from functools import partial
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM

import msgspec

import samebits
from samebits.store import open_store
from samebits.store.log.run_log import RunLog
from tests.cluster.network import Network
from tests.cluster.real import agent_of
from tests.processes import PATIENCE, is_still
from tests.promises import local_files
from tests.promises.bad import environment, illness
from tests.promises.check import told
from tests.promises.jobs import DISKS, HOSTS, JOBS, LINKS, TRACES, write_job
from tests.promises.recorder import CLIENT, SAMEBITS, Recorder
from tests.promises.restores import without_what_was_given_up
from tests.promises.stores import Bucket, Disk
from tests.promises.traces import traced

MACHINES, MOST_HOSTS, KEEP, KEEP_EVERY = 4, 4, 3, 100
PARTS = ["sb-rank", "sb-forks", "sb-agent", "launcher", ""]  # the last is a whole host
ROUNDS = ["rough", "gentle", "rough", "damage", "rough", "rewind", "outage", "rough", "twice"]
ROUNDS += ["slow", "interrupt", "forget", "blackout", "cut_rewind", "churn", "trickle"]
PLANTED = ("long_steps", "very_long_steps", "upload_turns")
PLANTED += ("tight_saves", "held_directions", "shaky_mount")
PLANTED += ("old_authors", "forgotten_hosts", "skipped_padding", "long_evaluations")
PLANTED += ("lean_shapes", "wrong_clocks", "dear_updates", "slow_store", "unhurried")
PLANTED += ("poisoned_pages", "spoilt_differences", "parcels", "stragglers", "small_disks")
CONDITIONS = (*PLANTED, "zones", "default_timeout", "short_notice", "int8_full")
CONDITIONS += ("default_saves", "overlapping_saves", "slow_backups", "two_stages", "unequal_hosts")
CONDITIONS += ("int8_max", "bad_links")
EDITS = {
    "int8_full": ('precision = ".*"', 'precision = "int8-full"'),
    "int8_max": ('precision = ".*"', 'precision = "int8-max"'),
    "parcels": (r"(?m)^batch = \d+", "batch = 37"),
}
MEMBERS = ("host", "twin", "bad", "finisher", "misfit", "small")
PROBES = {
    "status": ["status", "--json"],
    "log": ["log", "--json"],
    "entries": ["log", "--entries"],
    "verify": ["verify"],
}
MISMATCHES = {"train.seed": 1000, "optimizer.lr": 0.5, "model.layers": 5, "train.batch": 5}


class Stuck(Exception):
    """The story can't go on. The record shows why."""


class Storm(Recorder):
    """Unless `store` is "bucket", it is a small disk, and the hosts are in network namespaces."""

    rounds = tuple(ROUNDS)
    machines, victims = MACHINES, ("host",)
    mismatches = tuple(MISMATCHES)
    conditions = ()
    parts, takes_fleet_step = tuple(PARTS), False
    has_delay = True  # if its recipe has one
    script = None  # that makes the job in Python

    def __init__(self, folder, seed, store, timeout, large=None):
        super().__init__()
        self.folder, self.store, self.timeout, self.large = folder, store, timeout, large
        self.random, self._choice = random.Random(seed), random.Random(seed).choice
        job = large or list(JOBS)[seed % len(JOBS)]
        self.config = write_job(folder, job, self.random, self.takes_fleet_step, self.has_delay)
        # After a rewind a calm may have to redo that many steps, and on slow links each takes 1 s.
        keep_every = KEEP_EVERY // 5 if large in (*LINKS, "uneven") else KEEP_EVERY
        self.settings = {"cluster.timeout": timeout, "checkpoint.keep_every": keep_every}
        self.settings |= self.random.choice(
            [{}, {"checkpoint.every": 3}, {"checkpoint.every": 20}, {"checkpoint.seconds": 0.2}]
        )
        self.settings |= {"trace.starts": True} | TRACES.get(large, {})
        self._shapes = HOSTS.get(large, {})
        self._undo, self._machines, self._over = [], {}, threading.Event()
        facts = {"config": self.config.read_text(), "keep": KEEP, "keep_every": keep_every}
        facts["fleet"] = self.takes_fleet_step
        self.note("job", name=job, store=store, seed=seed, settings=self.settings, **facts)

    def run(self, seconds, rounds=()):
        """Plays `rounds`, then random ones until `seconds` have passed. Returns the record."""
        if "default_timeout" in self.conditions:  # Only then may a job wait less for a silent host.
            del self.settings["cluster.timeout"]
        if "short_notice" in self.conditions:
            self.settings["cluster.notice"] = 1
        if "default_saves" in self.conditions:  # Frequent full saves leave no chain to load.
            self.settings.pop("checkpoint.every", None)
            self.settings.pop("checkpoint.seconds", None)
        if "overlapping_saves" in self.conditions:  # With `tight_saves`, one is always under way.
            self.settings["checkpoint.every"] = 1
        for name in set(self.conditions) & EDITS.keys():
            self.config.write_text(text := re.sub(*EDITS[name], self.config.read_text()))
            self.events[0]["config"] = text
        with ExitStack() as stack:
            self._build(stack)
            stack.callback(self.close)
            probes = threading.Thread(target=self._probe)
            with suppress(Stuck):
                self._open()
                probes.start()
                rounds = list(rounds)
                while rounds or self.now() < seconds:
                    rounds = rounds or [*self.random.sample(self.rounds, 3), "reshape"]
                    self.note("round", name=rounds[0])
                    getattr(self, f"_{rounds.pop(0)}")()
                    self._calm()
                    self._delete_voided()
                    if {"long_steps", "very_long_steps"} & set(self.conditions):
                        self.note("round", name="churn")
                        self._churn()
                        self._calm()
                    if self.large == "lora":
                        self._damage_frozen()
                    if self.large == "crowd":
                        self._cross()
                    if self.large == "bulky":
                        self._jam()
                    if self.large == "uneven":
                        self._move_rows()
                self._finish()
            self._over.set()
            self._mend()
            self.note("over")
            self.close()
            if probes.ident:
                probes.join()
            self._audit()
        return self.events

    def _build(self, stack):
        self._stack = stack
        if self.store == "bucket":
            self.network, self._server = None, Bucket(self.folder, stack)
        else:
            self.network = stack.enter_context(Network(self.folder, self.machines))
            if rate := LINKS.get(self.large):
                limit = f"tc qdisc add dev eth0 root tbf rate {rate} burst 128k latency 50ms"
                for machine in range(self.machines):
                    subprocess.run([*self.network.inside(machine), *limit.split()], check=True)
            size = DISKS.get(self.large, "8g")
            self._server = Disk(self.folder, self.network, self.store, size)
        self.url = self._server.url
        stack.callback(self._over.set)

    # Clients

    def _host(self, role="host", field=None, settings=(), program=None, url=None, **options):
        """Starts a host of any size, by the CLI or the API, or else by `program`.

        Hosts of one job must agree on the layout, so it is drawn anew only when none is running.
        """
        pick, url, machine = self._choice, url or self.url, options.pop("machine", None)
        config = [] if options.pop("alone", False) else [self.config]
        shapes = {"ranks": [1, 2, 3], "threads": [1], "tp": [None, 1, 2, 4]} | self._shapes
        if "two_stages" in self.conditions:  # With TP, the hosts may be too small for their stages.
            shapes |= {"stages": [2], "tp": [1]}
        if config and not self.running(*MEMBERS):
            wishes = pick([{}, {"layout.micro_batch": 3}, {"layout.recompute": True}])
            if "stages" in shapes and "min_hosts" not in options:
                wishes["layout.stages"] = pick(shapes["stages"])
            self._layout = {n: options.get(n, pick(shapes[n])) for n in ("threads", "tp")}, wishes
        options = {"ranks": pick(shapes["ranks"])} | self._layout[0] | options
        options = {name: value for name, value in options.items() if value is not None}
        settings = self.settings | self._layout[1] | dict(settings)
        if role == "twin":  # `train` is refused if it has fewer hosts than the stages it asks for.
            settings.pop("layout.stages", None)
        used = [self._machines[client] for client in self.running("host", "twin", "bad")]
        machine = machine or min(range(MACHINES), key=used.count)
        if not self.network and role != "twin":
            options["address"] = "127.0.0.1"
        script = self.script if config else None
        if script or (role != "twin" and not program and pick([True, False])):
            command = [
                *(script or CLIENT),
                *(config or [""]),
                url,
                json.dumps(options | {"overrides": settings}),
            ]
        else:
            command = [*(program or SAMEBITS), "train" if role == "twin" else "join", *config]
            command += [f"--run={url}"]
            command += [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
            command += [f"--set={key}={json.dumps(value)}" for key, value in settings.items()]
        prefix = self._prefix(machine)
        client = self.start(role, prefix + command, field=field)
        self._machines[client] = machine
        return client

    def _prefix(self, machine):
        prefix = self._machine(machine)
        for name in self.conditions:
            if name == "zones":
                prefix += ["env", f"SAMEBITS_ZONE=zone{machine % 2}"]
            elif name in PLANTED:
                prefix += ["env", *environment(self.config, name, "tests.promises.conditions")]
        return prefix

    def _machine(self, machine):
        """Without namespaces, hosts share a hostname, so each is told its machine's name."""
        return self.network.inside(machine) if self.network else ["env", f"NODE_NAME=host{machine}"]

    def _status(self):
        began = self.now()
        try:
            status = samebits.status(self.url, all_generations=True)
        except samebits.SamebitsError:
            return None
        facts = {"code": 0, "lines": [msgspec.json.encode(status).decode()], "error": ""}
        self.note("call", name="status", began=began, words=[], **facts)
        return status

    def _ask(self, name, *more):
        return self.call(name, *PROBES[name], self.url, *more)

    def _probe(self):
        while not self._over.is_set():
            for name in PROBES:
                self._over.wait(5 if "unhurried" in self.conditions else 0.3) or self._ask(name)
            self._follow()

    def _follow(self):
        self._reference_to(self._highest())

    def _highest(self):
        """The step that the run has been seen to reach, though it may have been rewound since."""
        reports = [e for e in self.events if e.get("name") in ("status", "entries") and e["lines"]]
        steps = [json.loads(e["lines"][0])["step"] for e in reports if e["name"] == "status"]
        for line in next((e["lines"] for e in reports[::-1] if e["name"] == "entries"), []):
            steps += [record["step"] for record in json.loads(line)["entry"].get("records", [])]
        return max([1, *steps])

    def _reference(self):
        return self.folder / "reference"

    def _reference_to(self, last):
        self.call("follow", "reference", self.config, "--run", self._reference(), "--until", last)

    def _until(self, condition, what, pause=None):
        pause = pause or (0.8 if "unhurried" in self.conditions else 0.2)
        deadline = time.monotonic() + PATIENCE
        while not (value := condition()):
            if time.monotonic() > deadline:
                self.note("stuck", what=what)
                raise Stuck
            time.sleep(pause)
        return value

    def _said(self, pattern, since, client=None):
        lines = (event for event in self.events[since:] if event["kind"] == "line")
        return any(client in (None, e["client"]) and re.search(pattern, e["text"]) for e in lines)

    def _steps(self, count):
        """As many steps as take about the time of `count` short ones."""
        if "very_long_steps" in self.conditions:
            return math.ceil(count / 50)
        is_long = {"long_steps", "unhurried"} & set(self.conditions)
        return math.ceil(count / 10) if is_long else count

    def _ended(self, clients):
        what = f"clients {[client.number for client in clients]} to end"
        self._until(lambda: all(client.ended.is_set() for client in clients), what)

    # Faults

    def _signal(self, client, number, part, pids=None):
        self.note("fault", name=number.name, part=part or "host", client=client.number)
        client.send(number, pids)

    def _victim(self, part, leader=False):
        """A host whose agent is up, and the ids of one `part` of it."""
        found = {client: client.processes() for client in self.running(*self.victims)}
        found = {c: names for c, names in found.items() if "sb-agent-0" in names.values()}
        if leader and self._leader:
            found = {c: names for c, names in found.items() if self._leader in names} or found
        if not found:
            return None, []
        client = self._choice(list(found))
        pids = [pid for pid, name in found[client].items() if name.startswith(part)]
        return client, [self._choice(pids)] if part and pids else pids

    def _strike(self, number, part, seconds=None, leader=False):
        client, pids = self._victim(part, leader=self.random.random() < 0.5 or leader)
        if pids:
            self._signal(client, number, part, pids)
        if pids and seconds:
            self._later(seconds, lambda: client.send(SIGCONT, pids))
        return client

    def _kill_everything(self):
        clients = self.running(*self.victims)
        for client in clients:
            self._signal(client, SIGKILL, "")
        self._ended(clients)

    def _stop_everything(self):
        for client in self.running("host"):
            self._signal(client, SIGTERM, "launcher", [client.pid])

    def _cut(self, seconds):
        machines = range(self.machines)
        one, other = self.random.sample(machines, 2)
        rest = set(machines) - {one}
        out, back = [(one, r) for r in rest], [(r, one) for r in rest]
        halves = [(a, b) for a in machines for b in machines if (a < 2) != (b < 2)]
        lost = self.random.choice([out + back, out, back, [(one, other)], halves])
        self.note("fault", name="cut", lost=lost)
        for pair in lost:
            self.network.cut(*pair)
        self._later(seconds, self.network.heal)

    def _break_store(self, seconds):
        if "shaky_mount" in self.conditions:
            how, fail = self.random.choice(["errs", "hangs"]), self._fail_mount
        else:
            how, fail = self._server.way_to_fail(self.random), self._server.fail
        self.note("fault", name="store", how=how)
        mend = fail(how)
        self._later(seconds, lambda: (mend(), self.note("store mended")))

    def _fail_mount(self, how):
        (file := self.folder / "mount").write_text(how)
        return lambda: file.unlink(missing_ok=True)

    def _misfit(self):
        field = self.random.choice(self.mismatches)
        return self._host("misfit", field, {field: MISMATCHES[field]})

    def _later(self, seconds, undo):
        self._undo.append((self.now() + seconds, undo))

    def _idle(self, seconds):
        end = self.now() + seconds
        while self.now() < end:
            for pair in [pair for pair in self._undo if pair[0] <= self.now()]:
                self._undo.remove(pair)
                pair[1]()
            time.sleep(0.02)

    def _mend(self):
        while self._undo:
            self._idle(0.1)

    # Rounds

    def _open(self):
        if "unhurried" in self.conditions:
            for _ in range(MACHINES):
                self._host()
            return self._calm()
        self.note("round", name="refusals")
        self._ended([self._host("misfit", "3 ranks", ranks=3, tp=3) for _ in range(2)])
        seeds = [{}, {"train.seed": 1000}]
        self._ended([self._host("misfit", "train.seed", seed, **self._pair) for seed in seeds])
        return self._begin()

    @property
    def _pair(self):
        """One TP group, across two hosts. But a feed needs a host that holds the whole model."""
        return {"min_hosts": 2, "ranks": 2, "tp": 2 if self.large == "fed" else 4}

    def _begin(self):
        self._host(**self._pair), self._host(**self._pair)
        self._calm(least=2)
        if self.large == "crowd":
            for tp in self.random.sample([1, 2], 2):  # All hosts must have the same.
                self._stop_everything()
                self._shapes = HOSTS["crowd"] | {"tp": [tp]}
                self._cross()
            self._shapes = HOSTS["crowd"]
        else:  # At TP 4 it would mostly be one replica, which sends no gradients or weights.
            self._stop_everything()
            self._shapes = self._shapes | {"tp": [1] if self.large == "bulky" else [1, 2]}
            self._calm()
            self._shapes = HOSTS.get(self.large, {})

    def _reshape(self):
        """All hosts stop, so that the next ones can have another layout."""
        self._stop_everything()

    def _rough(self):
        """Faults that overlap each other, and the recoveries from them."""
        for _ in range(self.random.randint(3, 7)):
            part, seconds = (
                self.random.choice(self.parts),
                self.random.uniform(0.2, 2.2) * self.timeout,
            )
            kinds = ["kill", "pause", "signal", "join", "cut", "store", "everything", "misfit"]
            match self.random.choices(kinds, [6, 5, 2, 3, 5 * bool(self.network), 2, 1, 1])[0]:
                case "kill":
                    self._strike(SIGKILL, part)
                case "pause":
                    self._strike(SIGSTOP, part, seconds)
                case "signal":
                    self._strike(self.random.choice([SIGTERM, SIGINT]), "launcher")
                case "join" if len(self.running("host")) < MOST_HOSTS:
                    self._host()
                case "cut":
                    self._cut(seconds)
                case "store":
                    self._break_store(seconds / 2)
                case "everything":
                    self._kill_everything()
                    self._host(), self._host()
                case "misfit":
                    self._misfit()
            self._idle(self.random.expovariate(1.0))

    def _churn(self):
        """Hosts come and go as in a spot fleet, each soon after the last change took effect."""
        for _ in range(5):
            mark, hosts = len(self.events), len(self.running("host"))
            kinds = ["kill", "kill", "rank", "notice", "join", "silence"]
            kind = self.random.choice(kinds)
            if hosts < 3 or (kind == "join" and hosts < MOST_HOSTS):
                self._host()
            elif kind == "notice":
                self._strike(SIGTERM, "launcher")
            elif kind == "silence":
                self._strike(SIGSTOP, "", 1.2 * self.timeout)
            else:
                self._strike(SIGKILL, "sb-rank" if kind == "rank" else "")
            deadline = self.now() + 1.5 * self.timeout
            while self.now() < deadline and not self._said('^Generation|"Started"', mark):
                self._idle(0.05)
            most = 9 if "very_long_steps" in self.conditions else 2.5
            self._idle(self.random.uniform(0.2, most))

    def _trickle(self):
        """Hosts join and leave a job that has had time to learn how long its steps take."""
        for _ in range(3):
            self._host()
            self._calm()
            self._idle(self.random.uniform(2, 7))
            self._ended([self._strike(SIGTERM, "launcher")])
            self._calm()
            self._idle(self.random.uniform(2, 7))

    def _ambush(self):
        """A fault as soon as a generation is shown. After a calm, few others meet one so early."""
        mark = len(self.events)

        def begun():
            lines = [event["text"] for event in self.events[mark:] if event["kind"] == "line"]
            return any(told(line)["event"] == "Started" for line in lines)

        if len(self.running("host")) < MOST_HOSTS:
            self._host()
        else:
            self._kill_everything()
            self._host(), self._host()
        self._until(begun, "a generation to begin", pause=0.002)
        number = self.random.choice([SIGKILL, SIGKILL, SIGSTOP, SIGTERM])
        part = "launcher" if number == SIGTERM else self.random.choice(self.parts)
        self._strike(number, part, 1.5 * self.timeout if number == SIGSTOP else None)

    def _gentle(self):
        """What must lose no step: a short pause or cut, a refused host, a join, and SIGTERM."""
        self._strike(SIGSTOP, self.random.choice(self.parts), self.timeout / 5)
        self._mend()
        self._ended([self._misfit()])
        if self.network:
            self._cut(self.timeout / 8)
            self._mend()
        self._host()
        self._idle(self.random.uniform(0, 2))
        everyone = self.random.random() < 0.3
        if everyone:
            self._calm()
            leaving = self.running("host")
            for client in leaving:
                self._signal(client, SIGTERM, "launcher", [client.pid])
        else:
            leaving = [self._strike(SIGTERM, "launcher")]
        self._ended(leaving)

    def _slow(self):
        """One host runs a fifth of the time, so that its work moves to the others and back."""
        client, pids = self._victim("")
        self.note("fault", name="slow")
        client.throttle(pids, 2 * self.timeout, running=0.2)

    def _swell(self):
        """A host joins. Then it or any other is struck."""
        for is_joiner in self.random.sample([True, False, False], 3):
            self._calm()
            joiner = self._host()
            self._calm()
            self._idle(self.random.uniform(0, 2))
            number = self.random.choice([SIGKILL, SIGKILL, SIGTERM])
            if is_joiner:
                self._signal(joiner, SIGKILL, "")
                self._ended([joiner])
            else:
                self._ended([self._strike(number, "launcher" if number == SIGTERM else "")])

    def _spoil_disks(self):
        """What hosts keep on their local disks is damaged, and then a loss makes them need it."""

        def spoil_and_kill(how):
            self._idle(self.random.uniform(0, 3))
            pids = [pid for client in self.running("host") for pid in client.processes()]
            files = local_files.spoil(pids, how, random.Random(self.random.random()))
            self._idle(self.random.uniform(0, 1))
            self._ended([self._strike(SIGKILL, "")])
            self._calm()
            return files

        # Whether a host has any such file depends on its shape, and on the moment.
        for how in self.random.sample(local_files.WAYS, len(local_files.WAYS)):
            files = self._until(partial(spoil_and_kill, how), "a local file to damage")
            self.note("fault", name="local files", how=how, files=files)

    def _rot(self):
        """One host's local disk keeps damaging what it is given. The job must outlast that."""
        client, _ = self._victim("")
        for how in self.random.sample(local_files.WAYS, len(local_files.WAYS)):
            self.note("fault", name="local files", how=f"keep being {how}")
            end, places = self.now() + self.timeout, random.Random(self.random.random())
            while self.now() < end and not client.ended.is_set():
                local_files.spoil(client.processes(), how, places)
                self._idle(0.1)

    def _lose_steps(self):
        """Kills hosts until steps are redone, for which no survivor has the state in memory."""
        known = len(self._until(self._status, "a status").generations)

        def lose_a_host():
            self._ended([self._strike(SIGKILL, "")])
            self._calm()
            return any(each.redone for each in self._status().generations[known:])

        self._until(lose_a_host, "a step to be redone")

    def _interrupt(self):
        self._ended([self._strike(SIGINT, "launcher")])

    def _forget(self):
        """A bucket loses a shard that it has acknowledged, before the manifest is there."""
        if self.store != "bucket":
            return
        store, hosts = open_store(self.url), self.running("host")
        agents = [p for c in hosts for p, name in c.processes().items() if name == "sb-agent-0"]

        def uncommitted():
            """The shards of the newest generation's newest save, if it has no manifest yet."""
            saves = [name for name in store.list("checkpoints") if name.startswith("step-")]
            folder = max(saves, key=lambda name: name.split("-")[::-1])
            files = self._server.files(folder)
            shards = [file for file in files if file.endswith(".shard")]
            return [] if f"{folder}/manifest.json" in files else shards

        def lose_one():
            """Only a shard that came after the agents stopped is one that no leader has checked."""
            for client in hosts:
                client.send(SIGSTOP, agents)
            self._until(lambda: all(map(is_still, agents)), "the agents to stop", pause=0.002)
            known, deadline, files = uncommitted(), self.now() + self.timeout / 16, []
            while not files and self.now() < deadline:
                files = [file for file in uncommitted() if file not in known]
            if files:
                self.note("fault", name="forget", file=f"checkpoints/{files[0]}")
                store.delete(f"checkpoints/{files[0]}")
            for client in hosts:
                client.send(SIGCONT, agents)
            return files

        self._until(lose_one, "a shard with no manifest")

    def _outage(self):
        """The store is out for long enough that hosts may give up."""
        self._break_store(self.random.uniform(1.5, 4.5) * self.timeout)
        self._idle(self.random.uniform(0, self.timeout))
        self._strike(SIGKILL, "sb-rank")

    def _blackout(self):
        """A store is out for longer than a host would bear alone, and nothing else goes wrong."""
        if self.store == "bucket" or "shaky_mount" in self.conditions:
            self._break_store(self.random.uniform(4, 7) * self.timeout)

    def _damage(self):
        self._until(lambda: len(self._status().checkpoints) > 1, "two checkpoints")
        self._kill_everything()
        entries = [json.loads(line)["entry"] for line in self._ask("entries")]
        last = [entry["checkpoint"] for entry in entries if entry["type"] == "saved"][-1]
        folder = f"checkpoints/step-{last['step']:09}-gen-{last['generation']:06}"
        folder += "-sums" * ("base" in last)
        store = open_store(self.url)
        loaded = sorted(set(store.list(folder)) - {"run.json", "pending"})
        name = f"{folder}/{self._choice(loaded).rpartition('/')[2]}"
        self._spoil(name, "damage", checkpoint=last)

    def _damage_frozen(self):
        """All hosts are lost, and so is a file that every checkpoint needs."""
        self.note("round", name="frozen")
        self._until(lambda: RunLog.open(self.url).state.full_checkpoints, "a full checkpoint")
        self._kill_everything()
        state = RunLog.open(self.url).state
        folder = state.full_checkpoints[-1].folder.removeprefix("checkpoints/")
        frozen = [x for x in self._shards(f"{folder}/manifest.json") if x.startswith("frozen/")]
        name = f"checkpoints/{self._choice(frozen)}"
        self._spoil(name, "frozen", generation=state.generation, saved=state.saved)
        self._calm()

    def _spoil(self, name, fault, **facts):
        store = open_store(self.url)
        data = bytearray(store.read(name))
        how = self.random.choice(["flipped", "short", "missing"])
        data[self._choice(range(len(data)))] ^= how == "flipped"
        self.note("fault", name=fault, how=how, file=name, **facts)
        store.delete(name)
        if how != "missing":
            store.create(name, [data[:-1] if how == "short" else data])
        self._ask("verify")

    def _rewind(self):
        step = self._status().step
        if self.random.random() < 0.3:
            self._kill_everything()
        step = max(step - self._steps(self.random.randrange(1, 150)), 0)
        self.note("fault", name="rewind", step=step)
        self.call("rewind", "rewind", self.url, "--to", step)

    def _cut_rewind(self):
        """A `rewind` dies next to its entry. With no host there, the next start must finish it."""
        if is_alone := self.random.random() < 0.6:
            self._kill_everything()
        step = max(self._status().step - self._steps(self.random.randrange(1, 50)), 0)
        (file := self.folder / "cut").write_text(how := self.random.choice(["before", "after"]))
        entries = RunLog.open(self.url).state.entries if is_alone else None
        self.note("fault", name="rewind", step=step, how=f"cut {how}", entries=entries)
        prefix = ["env", *environment(file, "die_at_the_entry")]
        self.call("cut rewind", "rewind", self.url, "--to", step, prefix=prefix)
        self._ask("verify")

    def _twice(self):
        """`train` on the same store. In a namespace, it and the others can't reach each other."""
        self.note("fault", name="twice")
        twin = self._host("twin", hosts=2, ranks=2)
        self._until(lambda: "sb-agent-1" in twin.processes().values(), "the twin to start")
        self._idle(self.timeout)
        self._progress(lambda hosts: True)
        self._signal(twin, SIGTERM, "launcher", [twin.pid])
        self._ended([twin])

    def _progress(self, complete):
        before = self._until(self._status, "a status")

        def saved():
            status = self._status()
            hosts = status.current.hosts if status and status.current else ()
            fresh = complete(hosts) and status and (status.saved or 0) > before.step
            # `before` may be behind entries that an outage held back, so the redoing is asked for.
            # So is a step of the newest generation: a join makes the one before it save.
            last = status.current if fresh else None
            return status if last and status.saved >= last.step + max(last.redone, 1) else None

        status = self._until(saved, "new steps to be saved by all hosts")
        self._leader = agent_of(status.generations[-1].leader)

    def _calm(self, least=3):
        """Ends every fault, replaces hosts as a scheduler would, and waits for new saved steps."""
        self._mend()
        self._ended(self.running("misfit"))
        doomed = {e["client"] for e in self.events if e.get("name") in ("SIGTERM", "SIGINT")}
        self._ended([client for client in self.running("host") if client.number in doomed])
        self.note("calm")

        def complete(hosts):
            while len(self.running("host")) < least and len(self.clients) < limit:
                self._host()
            agents, clients = {agent_of(host.name) for host in hosts}, self.running("host")
            return len(clients) >= least and all(agents & set(c.processes()) for c in clients)

        limit = len(self.clients) + 3 * MOST_HOSTS
        self._progress(complete)
        self.note("recovered")

    def _delete_voided(self):
        """As a user would, or the disk fills. The oldest and the newest must outlast the job."""
        log = RunLog.open(self.url)
        folders = {checkpoint.folder.rpartition("/")[2] for checkpoint in log.state.voided[1:-1]}
        for folder in sorted(folders & set(log.store.list("checkpoints"))):
            self.note("deleted", folder=folder)
            log.store.delete(f"checkpoints/{folder}")

    def _cross(self):
        """Resizes the job to 8 hosts and then to 9 or 10, so that the next faults meet many."""
        self.note("round", name="cross")
        for client in self.running("host")[8:]:
            self._signal(client, SIGTERM, "launcher", [client.pid])
        self._calm(least=8)
        self._calm(least=self._choice([9, 9, 10]))
        if (
            sum(map(bool, self._until(self._status, "a status").generations[-1].layout["ranks"]))
            < 9
        ):
            self._host(ranks=1)  # At TP 2, an odd number of ranks may leave hosts out.
            self._calm()

    def _jam(self):
        """Holds up receipts by a pause and a cut, which lose no step. Then kills during a pause."""
        self.note("round", name="jam")
        self._strike(SIGSTOP, "", self.timeout / 5)
        self._mend()
        if self.network:
            self._idle(self.random.uniform(0.5, 1.5))
            self._cut(self.timeout / 8)
        self._calm()
        self.note("round", name="kill in a jam")
        self._strike(SIGSTOP, "", self.timeout / 5)
        self._idle(self.timeout / 8)
        self._strike(SIGKILL, self.random.choice(["sb-rank", ""]))
        self._calm()

    def _move_rows(self):
        """Slows a host until rows change hosts, or for five time-outs. Then strikes any host."""
        self.note("round", name="move rows")
        client, pids = self._victim("")
        self.note("fault", name="slow")
        first = self._until(self._status, "a status").step
        for _ in range(int(5 * self.timeout / 2)):
            client.throttle(pids, 2, running=0.6)
            steps = self._until(lambda: list(samebits.committed_steps(self.url)), "the steps")
            splits = {each.rows for each in steps if each.step >= first}
            if len(splits) > len(set(map(sum, splits))):
                break
        self.note("round", name="strike after rows have moved")
        number = self.random.choice([SIGKILL, SIGKILL, SIGSTOP, SIGTERM])
        part = "launcher" if number == SIGTERM else self.random.choice(["sb-rank", ""])
        self._strike(number, part, 1.5 * self.timeout if number == SIGSTOP else None)
        self._calm()

    def _finish(self):
        self.note("round", name="end")
        hosts = self.running("host")
        for client in hosts:
            self._signal(client, SIGTERM, "launcher", [client.pid])
        self._ended(hosts)
        until = self._status().step + max(self._steps(10), 2)
        self.note("until", step=until)
        self._ended([self._host("finisher", until=until, min_hosts=2) for _ in range(2)])
        files = self._server.files()
        shards = {
            file.partition("/")[0]: self._shards(file)
            for file in files
            if file.endswith("/manifest.json")
        }
        self.note(
            "left", files=files, shards=shards, listed=open_store(self.url).list("checkpoints")
        )
        self._ended([self._host("finisher", until=until)])

    def _shards(self, manifest):
        """The files that a manifest names, or None if it can't be read."""
        with suppress(ValueError, KeyError):
            shards = json.loads(self._server.read(manifest))["shards"]
            folder = manifest.partition("/")[0]
            return [
                f"frozen/{shard['checksum']}.shard"
                if shard.get("frozen")
                else f"{folder}/{shard['rank']:05}-{shard['part']:03}-{shard['checksum']}.shard"
                if shard.get("by_checksum")
                else f"{folder}/rank-{shard['rank']:05}-{shard['part']:03}.shard"
                for shard in shards
            ]
        return None

    def _audit(self):
        events = without_what_was_given_up(self.events)
        reports = [e for e in events if e.get("name") == "status" and e["code"] == 0]
        heads = [json.loads(report["lines"][0])["head"] for report in reports]
        status = self._status()
        if status:
            head = self._choice([*filter(None, heads)] or [status.head])  # An empty log has none.
            self._ask("verify", "--head", head)
            self._ask("log")
            self._ask("entries")
            self.call("replay", "replay", self.url, "--from", max(status.step - 30, 1), "--ranks=2")
        calls = Counter((illness(self.folder / "reached") or "").splitlines())
        self.note("reached", calls=calls, conditions=self.conditions)
        self.note("traces", hosts=traced(self.url))
        self._follow()
        self.call("reference", "log", "--json", "--parents", self._reference())
