"""A storm in which the run is amended, and hosts are struck at chosen moments of a step.

The reference is never amended. It forks at each amendment's step, from a config with that change.
"""

import json
import threading
import time
import tomllib
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from samebits import SamebitsError
from samebits.store.log.run_log import RunLog
from tests.promises import local_files
from tests.promises.bad import environment
from tests.promises.fleet import Fleet

MOMENTS = ["a pass", "an update", "an evaluation", "a save"]
WAYS = ["next step", "next step", "soon", "later", "withdrawn", "twice"]
REFUSED = ["train.delay=2", "train.precision=fp64", "model.layers=5", "optimizer.lr=-1"]
FAR = 100_000  # steps ahead, for an amendment that is withdrawn: the run never has its config


class Steering(Fleet):
    rounds = ("amend", "amend_roughly", "amend_roughly", "amend_in_a_save", "amend_unattended")
    rounds += ("snipe", "snipe", "snipe", "rough", "rewind", "cut_rewind", "churn")

    def __init__(self, folder, seed, store, timeout, large=None):
        super().__init__(folder, seed, store, timeout, large)
        self._job = tomllib.loads(self.config.read_text())
        self._traps = folder / "traps"
        self._traps.mkdir()
        self._trapped = ["env", *environment(self._traps, "lay", "tests.promises.traps")]
        moments = [each for each in MOMENTS if "eval" in self._job or each != "an evaluation"]
        self.moments = self.random.sample(moments, len(moments))
        self.ways = self.random.sample(WAYS, len(WAYS))
        self._changes, self._forks, self._logged = [], 0, None
        self._last_read = []

    def _prefix(self, machine):
        return super()._prefix(machine) + self._trapped

    def _host(self, role="host", field=None, settings=(), **options):
        """It has any config that the run has had. Or it has none, and so the logged layout."""
        if role == "host" and self._changes:
            in_force = self._last_read if self._store_is_out() else self._in_force()
            had = [{}, *(keys for after, keys in in_force if (after or 0) < FAR)]
            settings = {k: v for k, v in self._choice(had).items() if "checkpoint" not in k}
            if self._layout is self._logged and self._choice([True, False, False]):
                settings, options["alone"] = {}, True
        return super()._host(role, field, settings, **options)

    def _store_is_out(self):
        """This thread is the one that mends it, so it must not wait for the log meanwhile."""
        failures = sum(each.get("name") == "store" for each in self.events)
        return failures > sum(each["kind"] == "store mended" for each in self.events)

    def _calm(self, least=3):
        super()._calm(least)
        self._logged = self._layout

    # The reference

    def _in_force(self):
        """Each amendment's last step before it, and all the keys that have been set by then."""
        found, keys = [], {}
        for amendment in RunLog.open(self.url).state.amendments:
            keys = keys | self._changes[int(amendment.reason)]
            found.append((amendment.after, keys))
        self._last_read = found
        return found

    def _reference(self):
        return self.folder / f"reference-{self._forks}"

    def _reference_to(self, last):
        try:
            links = [(0, {}), *self._in_force()]
        except SamebitsError:  # The store is out.
            return
        for after, keys in links[self._forks + 1 :]:
            if after is None or after > last:
                break
            self._train_reference(links[self._forks][1], after)
            # An amendment that had no step of its own is no link of the chain.
            before = max([first for first, _ in links].index(after) - 1, 0)
            parent, self._forks = self.folder / f"reference-{before}", self._forks + 1
            self.call(
                "follow", "fork", parent, self.config, "--run", self._reference(), *sets(keys)
            )
        self._train_reference(links[self._forks][1], last)

    def _train_reference(self, keys, until):
        where = ["--run", self._reference(), "--until", until]
        self.call("follow", "reference", self.config, *where, *sets(keys))

    def _audit(self):
        self.note("amendments", in_force=self._in_force())
        super()._audit()
        first = max(self._choice([(0, {}), *self._in_force()])[0] - 3, 1)
        self.call("replay", "replay", self.url, "--from", first, "--to", first + 6, "--ranks=3")

    # Amendments

    def _change(self, ahead=0):
        """One or two keys, to begin so many steps `ahead`. The rate differs from all before it."""
        draw, step = self._choice, self._highest() + ahead
        others = [
            {},
            {"train.batch": draw([6, 8, 9, 13, 14])},
            {"train.seed": draw(range(1000))},
            {"optimizer.clip": draw([0.05, 0.5, 2.0])},
            {
                "train.skip": [
                    *self._job["train"].get("skip", []),
                    *range(step + 300, step + 900, 13),
                ]
            },
            {"checkpoint.every": draw([2, 5, 11])},
        ]
        if "sources" in self._job.get("data", ()):
            others.append({"data.sources.plain.weight": draw([0.1, 0.4, 2.0])})
        return {"optimizer.lr": 1e-3 + 1e-5 * (len(self._changes) + 1)} | draw(others)

    def _ask_for(self, change, *options):
        self._changes.append(change)
        number = len(self._changes) - 1
        self.note("fault", name="amend", number=number, change=change)
        self.call("amend", "amend", self.url, *sets(change), f"--reason={number}", *options)

    def _catch_up(self):
        """Else a step that was shown before a rewind could have other bits, and rightly so."""
        # A slow `rewind` gives up steps that no probe has seen yet.
        self._until(lambda: self._ask("entries"), "the log's entries")
        due = max([self._highest(), *(after or 0 for after, _ in self._in_force())])
        self._until(lambda: self._until(self._status, "a status").step > due, "it to catch up")

    def _amend_somehow(self):
        self.ways.append(way := self.ways.pop(0))
        step = self._highest()
        if way in ("soon", "later"):
            ahead = self._steps(self._choice(range(2, 40 if way == "soon" else 120)))
            self._ask_for(self._change(), "--step", step + ahead)
        elif way == "withdrawn":
            self._ask_for(withdrawn := self._change(ahead=FAR), "--step", step + FAR)
            self._until(self._withdraw, "the store to take a withdrawal")
            rate = {"optimizer.lr": withdrawn["optimizer.lr"]}
            self._host("misfit", "optimizer.lr", rate)
        else:
            for _ in range(1 + (way == "twice")):
                self._ask_for(self._change())

    def _withdraw(self):
        self._ask_for(self._change(), "--withdraw")
        return [e for e in self.events if e["kind"] == "call" and e["name"] == "amend"][-1][
            "code"
        ] == 0

    # Rounds

    def _open(self):
        super()._open()
        if self._job["train"].get("gradients") == "integer" and "unhurried" not in self.conditions:
            self.note("round", name="step 1")
            self._spring("step 1", self._start_over)
            self._calm()

    def _start_over(self):
        self.note("fault", name="rewind", step=0)
        self.call("rewind", "rewind", self.url, "--to", 0)

    def _spring(self, moment, meanwhile=lambda: None, seconds=0):
        """Strikes the host of the first rank to reach `moment`, once it has been held so long."""
        (self._traps / moment).touch()
        (thread := threading.Thread(target=meanwhile)).start()
        (file,) = self._until(lambda: [*self._traps.glob(f"{moment}.*")], moment, pause=0.002)
        time.sleep(seconds)
        rank, number = int(file.suffix[1:]), self._choice([SIGKILL, SIGKILL, SIGKILL, SIGSTOP])
        part = self._choice(["", "", "sb-rank"])
        for client in self.running("host"):
            if rank in client.processes():
                self._signal(client, number, part, [rank] if part else None)
                self.note("sprung", moment=moment)
                if number == SIGSTOP:
                    self._later(1.5 * self.timeout, lambda client=client: client.send(SIGCONT))
        file.unlink()
        thread.join()

    def _snipe(self):
        self.moments.append(moment := self.moments.pop(0))
        self._spring(moment)

    def _snipe_an_evaluation(self):
        self._spring("an evaluation")

    def _lose_an_update(self):
        """Hosts are struck in updates that others finish, last with damaged local disks."""
        for is_spoiled in False, False, True:
            self._calm(least=4)
            if is_spoiled:
                pids = [pid for client in self.running("host") for pid in client.processes()]
                files = local_files.spoil(pids, "zeroed", self.random)
                self.note("fault", name="local files", how="zeroed", files=files)
            self._spring("an update", seconds=1)
            self._mend()

    def _leave_in_an_evaluation(self):
        """With saved sums a leaver must go, though the held-out pass never ends."""
        (self._traps / "an evaluation").touch()
        (file,) = self._until(lambda: [*self._traps.glob("an evaluation.*")], "an evaluation")
        self._ended([self._strike(SIGTERM, "launcher")])
        file.unlink()

    def _leave_in_a_long_evaluation(self):
        """Without saved sums it must go too, once the job has timed such a pass."""
        (file := self.folder / "long").touch()
        step, every = self._status().step, self._job["eval"]["every"]
        self._until(lambda: self._status().step >= step + every + 2, "a long held-out pass")
        self._leave_in_an_evaluation()
        file.unlink()

    def _amend(self):
        """With no fault it must lose no step. A change that can't be made must leave nothing."""
        self._catch_up()
        self.call("bad amend", "amend", self.url, "--set", self._choice(REFUSED), "--reason=bad")
        self.call("bad amend", "amend", self.url, *sets(self._change()), "--step=1", "--reason=bad")
        early = self._highest() + 300  # It is before the amendment's own first step.
        skip = sets({"train.skip": [*self._job["train"].get("skip", []), early]})
        self.call("bad amend", "amend", self.url, *skip, f"--step={FAR}", "--reason=bad")
        self._ask_for(self._change())

    def _amend_roughly(self):
        self._catch_up()
        timer = threading.Timer(self.random.uniform(0, 2), self._amend_somehow)
        timer.start()
        self._rough()
        while timer.is_alive():
            self._idle(0.1)

    def _amend_in_a_save(self):
        """A host is lost in the next save after the entry, which is often the amendment's own."""
        self._catch_up()
        self._ask_for(self._change())
        self._spring("a save")

    def _amend_unattended(self):
        """No host is there to follow. After a crash, the log still calls their generation live."""
        self._catch_up()
        hosts = self.running("host")
        if self.random.random() < 0.7:
            self._kill_everything()
        else:
            self._stop_everything()
            self._ended(hosts)
        self._amend_somehow()


def sets(keys):
    return [f"--set={key}={json.dumps(value)}" for key, value in keys.items()]
