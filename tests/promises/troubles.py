"""A storm of troubles that are one host's or one user's own. Readers use the run all the while."""

import json
import shutil
import threading
from itertools import count
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import numpy as np

import samebits
from tests.cluster.real import agent_of
from tests.promises.bad import Proxy, environment
from tests.promises.recorder import SAMEBITS
from tests.promises.storm import Storm

ILLNESSES = ["crashes", "raises", "hangs", "misreads", "store errors", "flaps"]
STRANGERS = {"layout.micro_batch": 5, "checkpoint.keep": 1, "cluster.timeout": 77, "eval.every": 5}
EVAL = ["--seq=8", "--rows=4", "--json"]
TERMS = 3


def agent_in(client):
    return next((pid for pid, name in client.processes().items() if name == "sb-agent-0"), None)


class Troubles(Storm):
    rounds = ("bad", "bad", "bad", "bad", "copy", "strangers", "forgetful", "rough")

    def __init__(self, folder, seed, store, timeout, large=None):
        super().__init__(folder, seed, store, timeout, large)
        self.settings.pop("checkpoint.seconds", None)
        # Retention must be quick enough to overtake the readers.
        self.settings |= {"cluster.watchdog": 3 * timeout, "checkpoint.every": 3}
        np.save(folder / "flat.npy", np.arange(99, dtype=np.uint16))
        self.illnesses = self.random.sample(ILLNESSES, len(ILLNESSES))
        self._names, self._reader = count(), threading.Thread(target=self._read)

    def _path(self, name):
        return self.folder / f"{name}-{next(self._names)}"

    def _open(self):
        super()._open()
        self._reader.start()

    def _audit(self):
        if self._reader.ident:
            self._reader.join()
        super()._audit()

    def _read(self):
        while not self._over.wait(0.1):
            out, fork, one = self._path("export"), self._path("fork"), "--ranks=1"
            if status := self._status():
                steps = [f"--from={max(status.step - 2, 1)}", f"--to={status.step}"]
                self.call("live replay", "replay", self.url, *steps, one)
            self.call("live export", "export", self.url, out)
            self.call("live eval", "eval", self.url, self.folder / "flat.npy", *EVAL, one)
            if self.call("live fork", "fork", self.url, self.config, "--run", fork):
                self.call("fork's verify", "verify", fork, "--parent", self.url)
            shutil.rmtree(out, ignore_errors=True)

    def _wrapped(self, file):
        """The start of the command line of a host that has the illness in `file`."""
        line = ["env", *environment(file)]
        if self.store == "bucket":
            proxy = Proxy(self._server.port, file)
            self._stack.callback(proxy.server_close)
            self._stack.callback(proxy.shutdown)
            line.append(f"AWS_ENDPOINT_URL={proxy.endpoint}")
        return line + SAMEBITS

    def _bad(self):
        """One host is ill, from its start or once it trains, until it is named and replaced."""
        self.illnesses.append(illness := self.illnesses.pop(0))
        file, early = self._path("illness"), self.random.random() < 0.4
        # With saved sums, hosts get their state from survivors, and read nothing from the store.
        is_cold = illness == "misreads" and self.settings.get("checkpoint.sums")
        if early := is_cold or (early and illness not in ("store errors", "flaps")):
            file.write_text(illness)
        if is_cold:
            self._kill_everything()
        # With four ranks it is in a TP group of any size, so it can't be left idle.
        bad = self._host("bad", program=self._wrapped(file), ranks=4)
        if is_cold:
            self._start_together([bad, self._host(), self._host()])
        pid = self._until(lambda: agent_in(bad), "the bad host to start")
        if not early:
            self._progress(lambda hosts: pid in {agent_of(host.name) for host in hosts})
            file.write_text(illness)
        self.note("fault", name="ill", part="host", how=illness, client=bad.number, agent=pid)
        if illness == "misreads" and not early:  # Only a new generation reads.
            self._host()

        spared = set()

        def make_it_read(status):
            """A survivor may have all that it needs in memory, so other hosts are lost."""
            last = status.current
            has_it = pid in {agent_of(host.name) for host in last.hosts}
            has_trained = status.step > last.step + last.redone and last.generation not in spared
            if has_it and has_trained and len(last.hosts) > len(self.running("host")):
                spared.add(last.generation)
                self._ended([self._strike(SIGKILL, "")])
                self._host()

        def terms(status):
            outs = status.current.quarantined if status else ()
            return [out.terms for out in outs if agent_of(out.name) == pid]

        def named():
            if illness == "flaps":
                bad.send(SIGSTOP)
                self._idle(0.8 * self.timeout)
                bad.send(SIGCONT)
                self._idle(self.timeout / 15)
            status = self._status()
            if status and illness == "misreads" and not early:
                make_it_read(status)
            return bad.ended.is_set() or terms(status)

        # A term may end while a slow reader is at work. The next one is twice as long.
        for _ in range(TERMS):
            term = self._until(named, f"the host that {illness} to be left out")
            self.call("status page", "status", self.url)
            if bad.ended.is_set() or terms(self._status()) == term:
                break
        self._progress(lambda hosts: True)
        self.note("contained", client=bad.number)
        self._signal(bad, SIGTERM, "launcher", [bad.pid])
        self._ended([bad])
        for extra in self.running("host")[3:]:
            self._signal(extra, SIGTERM, "launcher", [extra.pid])

    def _start_together(self, clients):
        """Holds each new host until all have an agent, so that all are in the first generation."""

        def all_are_held():
            ready = [client for client in clients if agent_in(client)]
            for client in ready:
                client.send(SIGSTOP)
            return ready == clients

        self._until(all_are_held, "the new hosts to start", pause=0.002)
        for client in clients:
            client.send(SIGCONT)

    def _copy(self):
        """Someone copies the live run, with its lease and its secret, and trains the copy."""
        hosts, copied = self.running("host"), set()
        self.note("fault", name="copy")
        url = self._server.copy(name := self._path("copy").name, "log", copied)
        for client in hosts:  # so that the copy is of one moment
            client.send(SIGSTOP)
        self._server.copy(name, "", copied)
        for client in hosts:
            client.send(SIGCONT)
        self._ended([self._host("misfit", "store", url=url)])
        until = samebits.status(url).step + 5
        self.note("copied", until=until)
        prefix = self.network.inside(0) if self.network else []
        sets = [f"--set={key}={json.dumps(value)}" for key, value in self.settings.items()]
        where = ["--run", url, "--ranks=2", "--until", until]
        self.call("copy's train", "train", self.config, *where, *sets, prefix=prefix)
        self.call("copy's verify", "verify", url)
        self.call("copy's log", "log", "--json", url)

    def _strangers(self):
        """Joiners with the job's spec, but another setting or another rule for shards."""
        self.note("fault", name="strangers")
        (file := self._path("illness")).write_text("ownership")
        strangers = [self._host("misfit", "ownership", program=self._wrapped(file))]
        for key in self.random.sample(list(STRANGERS), 2):
            strangers.append(self._host("misfit", key, {key: STRANGERS[key]}))
        self._ended(strangers)

    def _forgetful(self):
        """The job stops at a step, and goes on without saying again what to keep."""
        hosts = self.running("host")
        self._stop_everything()
        self._ended(hosts)
        until = self._status().step + 4
        self.note("fault", name="pin", step=until)
        self._ended([self._host("stopper", until=until)])
        self.settings = {k: v for k, v in self.settings.items() if k != "checkpoint.keep_every"}
