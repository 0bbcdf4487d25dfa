"""A storm on a run that an earlier release began, and whose hosts are then replaced one by one."""

from signal import SIGKILL, SIGTERM

from tests.cluster.real import agent_of
from tests.promises.storm import Storm


class Upgrading(Storm):
    release = None  # the folder that the earlier release is installed in

    def _prefix(self, machine):
        if self.release:
            return [*self._machine(machine), "env", f"PYTHONPATH={self.release}"]
        return super()._prefix(machine)

    def _open(self):
        # The earlier release begins the reference too, since a new run may have other arithmetic.
        first = "reference", self.config, "--run", self._reference(), "--until", 1
        self.call("follow", *first, prefix=["env", f"PYTHONPATH={self.release}"])
        super()._open()
        self.note("round", name="rough")
        self._rough()
        self._calm(least=4)
        self.note("round", name="upgrade")
        old, release, self.release = self.running("host"), self.release, None
        pids = {pid for client in old for pid in client.processes()}
        for client in old:
            self.note("fault", name="outdated", part="host", client=client.number)
        for client in old[: (len(old) + 1) // 2]:
            self._waits_for_the_old_job(self._host())
            number, part = self._choice([(SIGTERM, "launcher"), (SIGKILL, "")])
            self._signal(client, number, part, [client.pid] if part else None)
            self._ended([client])
        self._ended(old)
        led = (x.generation for x in self._status().generations if agent_of(x.leader) in pids)
        self.note("upgraded", generation=max(led))
        self._calm()
        self.release = release
        latecomer = self._host("misfit", "Upgrade samebits")
        self.release = None
        self._ended([latecomer])

    def _waits_for_the_old_job(self, client):
        self._until(lambda: self._said("older release", 0, client.number), "a new host to wait")
