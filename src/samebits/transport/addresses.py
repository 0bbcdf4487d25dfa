"""Where a host listens, and how it finds an address of its own that other hosts can dial."""

import fcntl
import ipaddress
import socket
import struct
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from samebits.errors import Refused
from samebits.system.limits import out_of_files

LOOPBACK = "127.0.0.1"
_GET_FLAGS, _GET_ADDRESS = 0x8913, 0x8915  # SIOCGIFFLAGS and SIOCGIFADDR in linux/sockios.h
_RUNNING = 0x40


class Address(NamedTuple):
    """A numeric address, so that dialing never waits for a name server."""

    ip: str
    port: int

    @classmethod
    def parse(cls, text: str) -> "Address":
        ip, _, port = text.rpartition(":")
        return cls(ip.strip("[]"), int(port))

    @property
    def family(self) -> socket.AddressFamily:
        return socket.AF_INET6 if ":" in self.ip else socket.AF_INET

    def __str__(self) -> str:
        return f"[{self.ip}]:{self.port}" if ":" in self.ip else f"{self.ip}:{self.port}"


def resolve(text: str | None) -> Address:
    """The address that `HOST`, `HOST:PORT` or `:PORT` names. HOST may be a network interface.

    Without HOST it is this machine's own address. Port 0 means any that is free.
    """
    host, port = text or "", "0"
    if host.count(":") == 1 or "]:" in host:
        host, _, port = host.rpartition(":")
    host = host.strip("[]")
    if not (port.isascii() and port.isdigit() and len(port) <= 5 and int(port) < 65536):
        raise Refused(f"--address {text}: the port must be a number up to 65535, not {port!r}.")
    if not host:
        return Address(own_ip(), int(port))
    found = [ip] if (ip := _interfaces().get(host)) else _look_up(host)
    if not found:
        raise Refused(f"--address {text}: {host!r} is no known address, host name or interface.")
    if ipaddress.ip_address(found[0]).is_unspecified:
        raise Refused(f"--address {text}: other hosts can't dial {host}. Give this host's own.")
    if ipaddress.ip_address(found[0]).is_loopback and host not in (found[0], "lo", "localhost"):
        return Address(own_ip(), int(port))  # as in `--address $(hostname)`
    return Address(found[0], int(port))


def own_ip() -> str:
    """What this machine's name resolves to, or else the address of its default route.

    Many systems map their own name to loopback, where every host would dial itself.
    """
    interfaces = _interfaces()
    named = [ip for ip in _look_up(socket.gethostname()) if _is_here(ip)]
    routed = [interfaces[name] for name in _default_routes() if name in interfaces]
    for ip in [*named, *routed, *interfaces.values(), *filter(_is_here, _ipv6())]:
        if not (ipaddress.ip_address(ip).is_loopback or ipaddress.ip_address(ip).is_link_local):
            return ip
    return LOOPBACK


def listen(address: Address) -> socket.socket:
    try:
        return socket.create_server(address, family=address.family, backlog=4096)
    except (OSError, OverflowError) as error:
        if refusal := out_of_files(error):
            raise refusal from None
        reason = str(error.args[-1]).partition(" (")[0].rstrip(".")
        raise Refused(
            f"Can't listen on {address}: {reason}. "
            "Give --address an address of this host, and a port that is free."
        ) from None


def address_of(sock: socket.socket) -> Address:
    return Address(*sock.getsockname()[:2])


def _look_up(name: str) -> list[str]:
    """The addresses of `name`, IPv4 first."""
    try:
        found = socket.getaddrinfo(name, 0, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError):
        return []
    return [str(entry[4][0]) for entry in sorted(found, key=lambda entry: entry[0])]


def _is_here(ip: str) -> bool:
    try:
        listen(Address(ip, 0)).close()
    except Refused:
        return False
    return True


def _interfaces() -> dict[str, str]:
    """The IPv4 address of each interface that is running."""
    found = {}
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        for _, name in socket.if_nameindex():
            request = struct.pack("40s", name.encode())
            with suppress(OSError):  # it has no address
                (flags,) = struct.unpack_from("H", fcntl.ioctl(probe, _GET_FLAGS, request), 16)
                if flags & _RUNNING:
                    found[name] = socket.inet_ntoa(fcntl.ioctl(probe, _GET_ADDRESS, request)[20:24])
    return found


def _ipv6() -> list[str]:
    path = Path("/proc/net/if_inet6")
    lines = path.read_text().splitlines() if path.exists() else []
    return [str(ipaddress.IPv6Address(int(line.split()[0], 16))) for line in lines]


def _default_routes() -> list[str]:
    rows = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    return [row[0] for row in rows if row[1] == "00000000"]
