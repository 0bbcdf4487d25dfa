"""Hosts in network namespaces of their own, on one bridge. Nothing outside them is touched."""

import ctypes
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from tests import needs

# In each host's own mount and UTS namespaces, its name resolves to loopback, as on stock Debian.
HOLDER = """
hostname "$1"
echo "127.0.1.1 $1" > "$2"
mount --bind "$2" /etc/hosts
echo ready
exec cat
"""


class Network(ExitStack):
    def __init__(self, folder, hosts):
        super().__init__()
        for program in ("unshare", "nsenter", "ip", "nft"):
            needs.program(program)
        if subprocess.run(
            ["unshare", "--net", "--uts", "--mount", "true"], capture_output=True
        ).returncode:
            needs.missing("making namespaces needs root")
        self._holders = {name: self._hold(name, folder) for name in ["hub", *range(hosts)]}
        self._run("hub", "ip link add name hub type bridge && ip link set dev hub up")
        for host in range(hosts):
            peer = f"peer name eth0 netns {self._holders[host]}"
            self._run("hub", f"ip link add name port{host} master hub up type veth {peer}")
            self._run(
                host,
                f"ip address add {self.ip(host)}/24 dev eth0 && ip link set dev lo up && "
                "ip link set dev eth0 up && nft add table ip cut && "
                "nft add chain ip cut input '{ type filter hook input priority 0; }' && "
                "until ip link show dev eth0 | grep -q 'state UP'; do sleep 0.05; done",
            )

    @staticmethod
    def ip(host):
        return f"192.0.2.{host + 1}"

    def inside(self, host):
        """What to put before a command to run it on `host`."""
        target = f"--target={self._holders[host]}"
        return ["nsenter", target, "--net", "--uts", "--mount", "--wd=."]

    def cut(self, sender, receiver):
        """Lose what `sender` sends to `receiver`, in silence."""
        self._run(receiver, f"nft add rule ip cut input ip saddr {self.ip(sender)} drop")

    def lose(self, sender, receiver, percent):
        """As `cut`, for that share of the packets."""
        rule = f"ip saddr {self.ip(sender)} numgen random mod 100 lt {percent} drop"
        self._run(receiver, f"nft add rule ip cut input {rule}")

    def silence(self, host):
        """Lose all that `host` sends and is sent, for good, as if it had been switched off."""
        chain = "nft add chain ip cut off_{0} '{{ type filter hook {0} priority 0; policy drop; }}'"
        self._run(host, f"{chain.format('input')} && {chain.format('output')}")

    def cap(self, host, mbit):
        """The host's link, in both directions."""
        bucket = f"root tbf rate {mbit:.0f}mbit burst 256kb latency 100ms"
        for where, device in (host, "eth0"), ("hub", f"port{host}"):
            self._run(where, f"tc qdisc replace dev {device} {bucket}")

    def listen(self, host):
        """A socket of this process that listens at the host's address."""
        return self.call_in(host, lambda: socket.create_server((self.ip(host), 0)))

    def call_in(self, host, function):
        def enter_and_call():  # Only the calling thread enters a network namespace.
            with open(f"/proc/{self._holders[host]}/ns/net") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            return function()

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(enter_and_call).result()

    @contextmanager
    def unplugged(self, host):
        """Gives two devices of the hub: the host's cable, and a free port of the bridge."""
        pair = f"name spare{host} master hub up type veth peer name free{host}"
        self._run("hub", f"ip link add {pair} && ip link set dev free{host} up")
        self._run("hub", f"ip link set dev port{host} nomaster")
        yield f"port{host}", f"free{host}"
        self._run("hub", f"ip link del dev spare{host} && ip link set dev port{host} master hub")

    def heal(self):
        for host in self._holders.keys() - {"hub"}:
            self._run(host, "nft flush chain ip cut input")

    def _hold(self, name, folder):
        command = ["unshare", "--net", "--uts", "--mount", "sh", "-ec", HOLDER, "sh"]
        command += [f"host{name}", folder / f"hosts-{name}"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.enter_context(holder).stdout.readline() == b"ready\n"
        return holder.pid

    def _run(self, host, script):
        subprocess.run([*self.inside(host), "sh", "-c", script], check=True)
