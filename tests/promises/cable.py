"""A bad cable between two packet sockets: `python cable.py SECONDS FLIPS FD FD`, until stdin ends.

It is a process of its own, since a storm's readers can hold the interpreter's lock for seconds.
"""

import heapq
import json
import random
import re
import select
import socket
import sys
import time

HEADER_BYTES = 100  # at most: those of the offloads, Ethernet, IP and TCP
MESSAGES = re.compile(rb"Deliver|FetchWeights")  # Every fleet sends these tags in each step.


def carry(ends, seconds, flips):
    """Flips a bit in that share of the packets with data. No checksum of TCP's is there to tell."""
    packets, seen = [], {"late": 0.0, "packets": 0, "flipped": 0, "readable": 0}
    while sys.stdin not in (ready := select.select([*ends, sys.stdin], [], [], 0.005)[0]):
        for end in ready:
            packet = bytearray(end.recv(1 << 17))
            seen["packets"] += 1
            seen["readable"] += bool(MESSAGES.search(packet))
            if len(packet) > HEADER_BYTES and random.random() < flips:
                packet[random.randrange(HEADER_BYTES, len(packet))] ^= 1 << random.randrange(8)
                seen["flipped"] += 1
            due = time.monotonic() + seconds * random.uniform(1, 1.2)
            heapq.heappush(packets, (due, 1 - ends.index(end), packet))
        while packets and packets[0][0] <= time.monotonic():
            due, to, packet = heapq.heappop(packets)
            ends[to].send(packet)
            seen["late"] = max(seen["late"], round(time.monotonic() - due, 2))
    return seen


if __name__ == "__main__":
    sockets = [socket.socket(fileno=int(fd)) for fd in sys.argv[3:]]
    print(json.dumps(carry(sockets, *map(float, sys.argv[1:3]))))
