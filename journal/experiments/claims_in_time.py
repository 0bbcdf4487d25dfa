"""Simulates the real dispatcher on hosts of recorded speeds, with a step's other CPU work.

    python claims_in_time.py SPEEDS.json ROW_SECONDS

SPEEDS has a list of seconds for each host, one for each 0.7 s. It prints the mean step.
"""

import json
import sys

import numpy as np

from samebits.layout import dispatch

TICK, FORWARD = 0.05, 0.33
SEND, RECEIVE, WEIGHTS, OWNER = 1.0, 1.0, 1.3, 56.0  # CPU seconds; the last is divided by the hosts
TAIL, FIRST_LAYER, LAST_LAYER = 0.9, 0.7, 3.0  # seconds on the link
ROW = float(sys.argv[2])
with open(sys.argv[1]) as file:
    TRACES = [np.array(each) for each in json.load(file)]
TYPICAL = np.median([each.mean() for each in TRACES])


class Host:
    def __init__(self, number, trace):
        self.number, self.trace = number, trace
        self.step, self.done, self.next, self.other = 1, None, "ask", 0.0
        self.seconds = self.turned = self.backward = self.news = 0.0


def simulate(count, rows, delay, seed, steps=30):
    random, dispatcher = np.random.default_rng(seed), dispatch.Dispatcher(count)
    traces = [np.roll(TRACES[i], random.integers(200)) for i in random.integers(32, size=count)]
    hosts = [Host(number, TYPICAL / trace) for number, trace in enumerate(traces)]
    ready, finished, ends = dict.fromkeys(range(1, 2 + delay), -9.0), np.zeros(steps + 9), []
    now, totals_at, updating = 0.0, None, False

    def claim(host, busy):
        news, host.news = host.news, 0.0
        return dispatcher.claim(host.number, host.step, rows, now, busy, news)

    def advance(host, work):
        if host.done is None:
            if host.step not in ready:
                return
            host.next = claim(host, 0.0) if host.next == "ask" else host.next
            if host.next is None:
                host.step, host.next = host.step + 1, "ask"
                return
            host.done, host.seconds, host.next = 0.0, 0.0, "ask"
        arrived = (now - ready[host.step] - FIRST_LAYER) / (LAST_LAYER - FIRST_LAYER)
        if arrived < 1 and host.done >= arrived * FORWARD:
            return
        host.seconds += TICK
        host.done += work / (ROW + SEND / (1 - FORWARD) * (host.next is None))
        if host.done >= FORWARD and host.next == "ask":
            host.next, host.turned = claim(host, host.backward), host.seconds
        if host.done >= 1:
            host.done, host.news, host.backward = None, host.seconds, host.seconds - host.turned
            finished[host.step] += 1
            for each in hosts:
                each.other += RECEIVE / rows

    while len(ends) < steps:
        now += TICK
        for host in hosts:
            work = TICK * host.trace[int(now / 0.7) % len(host.trace)]
            spent = min(work * 0.9, host.other)
            host.other -= spent
            advance(host, work - spent)
        if not totals_at and finished[len(ends) + 1] == rows:
            totals_at = now + TAIL
        if totals_at and now >= totals_at and not updating:
            updating = True
            for host in hosts:
                host.other += OWNER / count
        elif updating and max(host.other for host in hosts) < 0.1:
            ends.append(now)
            ready[len(ends) + 1 + delay], totals_at, updating = now, None, False
            for host in hosts:
                host.other += WEIGHTS
    ideal = rows * ROW / sum(1 / (1 / host.trace).mean() for host in hosts)
    return (ends[-1] - ends[3]) / (steps - 4), ideal


if __name__ == "__main__":
    for margin in (0.02, 0.1, 0.25, 1.0):
        dispatch.MARGIN, cells = margin, []
        for case in [(16, 16, 1), (64, 63, 1), (64, 180, 1), (64, 63, 0), (64, 180, 0)]:
            took, ideal = np.mean([simulate(*case, seed) for seed in range(2)], 0)
            cells.append(f"{case}: {took:.1f} s, {ideal / took:.0%}")
        print(margin, *cells, sep="; ", flush=True)
