"""Charts as inline SVG. Their size doesn't grow with the length of a run."""

import math
from collections.abc import Mapping, Sequence
from html import escape
from typing import NamedTuple

import numpy as np

from samebits import text
from samebits.audit.facts import LoggedEvent

WIDTH, HEIGHT = 520, 230
LEFT, RIGHT, TOP, BOTTOM = 52, 14, 12, 26
MOST_POINTS = 400
MOST_LINES = 64
Points = Sequence[tuple[float, float]]


class _Axis(NamedTuple):
    """Maps the values from `low` to `high` onto the pixels from `start` to `stop`."""

    low: float
    high: float
    start: float
    stop: float

    def at(self, value: float) -> float:
        share = (value - self.low) / (self.high - self.low)
        return round(self.start + share * (self.stop - self.start), 1)

    def ticks(self, least: float = 0) -> list[float]:
        rough = max((self.high - self.low) / 6, least)
        unit = 10.0 ** math.floor(math.log10(rough))
        gap = next(unit * factor for factor in (1, 2, 5, 10) if unit * factor >= rough)
        return [gap * k for k in range(math.ceil(self.low / gap), math.floor(self.high / gap) + 1)]


def _upright(low: float, high: float, from_zero: bool) -> _Axis:
    low = 0 if from_zero else low
    margin = max(0.05 * (high - low), 1e-4 * abs(high), 1e-9)
    return _Axis(low if from_zero else low - margin, high + margin, HEIGHT - BOTTOM, TOP)


def curve(
    title: str, points: Points, dots: Points = (), from_zero: bool = False, name: str = "loss"
) -> str:
    """A line over steps. Long runs show each stretch's mean, and a band from least to most."""
    points, dots = ([p for p in some if abs(p[1]) < 1e30] for some in (points, dots))
    if not points:
        return '<p class="empty">No steps yet.</p>'
    stretches = np.array_split(np.array(points, float), min(MOST_POINTS, len(points)))
    values = [value for _, value in (*points, *dots)]
    x = _Axis(points[0][0] - 1, points[-1][0], LEFT, WIDTH - RIGHT)
    y = _upright(min(values), max(values), from_zero)
    means, highs, lows = (
        [f"{x.at(part[:, 0].mean())},{y.at(pick(part[:, 1]))}" for part in stretches]
        for pick in (np.mean, np.max, np.min)
    )
    marks = [
        f'<polygon class="band" points="{" ".join(highs + lows[::-1])}"/>',
        f'<polyline class="line" points="{" ".join(means + means[-1:])}"/>',
        *(
            f'<circle class="dot" cx="{x.at(step)}" cy="{y.at(value)}" r="3">'
            f"<title>held-out {escape(name)} {value:.4f} at step {step}</title></circle>"
            for step, value in dots[:: len(dots) // MOST_POINTS + 1]
        ),
    ]
    labels = [(tick, _short(tick)) for tick in x.ticks(1)]
    return _frame(title, WIDTH, x, labels, y, marks)


def depth(place: int, count: int) -> str:
    """The attribute that gives one of `count` lines its colour."""
    return f'style="--depth: {100 * place // max(1, count - 1)}%"'


def lines(title: str, series: Mapping[str, Points], from_zero: bool = False) -> str:
    """A line for each name, from blue for the first to amber for the last.

    Long runs show each stretch's largest value, so that a spike stays in sight.
    """
    shown = list(series.items())[:: math.ceil(len(series) / MOST_LINES)]
    steps, values = np.concatenate([np.array(points, float) for _, points in shown]).T
    x = _Axis(steps.min() - 1, steps.max(), LEFT, WIDTH - RIGHT)
    y = _upright(values.min(), values.max(), from_zero)
    marks = []
    for place, (name, points) in enumerate(shown):
        stretches = np.array_split(np.array(points, float), min(MOST_POINTS // 4, len(points)))
        peaks = [part[part[:, 1].argmax()] for part in stretches]
        path = " ".join(f"{x.at(step)},{y.at(value)}" for step, value in [*peaks, peaks[-1]])
        marks.append(
            f'<polyline class="layer" {depth(place, len(shown))} points="{path}">'
            f"<title>{escape(text.printable(name))}</title></polyline>"
        )
    return _frame(title, WIDTH, x, [(tick, _short(tick)) for tick in x.ticks(1)], y, marks)


def timeline(events: Sequence[LoggedEvent]) -> str:
    """The run's step against the clock, with a mark for each event."""
    if not events:
        return ""
    width, began = 2 * WIDTH + 40, min(event.time for event in events)
    span = max(max(event.time for event in events) - began, 0.1)
    unit, name = text.time_unit(span)
    steps = [event.step for event in events]
    x = _Axis(0, span / unit, LEFT, width - RIGHT)
    y = _Axis(min(steps), max(steps) + 1 + 0.04 * (max(steps) - min(steps)), HEIGHT - BOTTOM, TOP)
    saves = [event for event in events if event.kind == "checkpoint"]
    hidden = set(saves) - set(saves[:: len(saves) // 100 + 1])
    placed = [(e, x.at((e.time - began) / unit), y.at(e.step)) for e in events if e not in hidden]
    marks = [f'<polyline class="path" points="{" ".join(f"{a},{b}" for _, a, b in placed)}"/>']
    for event, across, up in sorted(placed, key=lambda item: item[0].kind != "checkpoint"):
        tip = escape(f"{text.moment(event.time)}, step {event.step}: {event.text}")
        marks.append(
            f'<circle class="{event.kind}" cx="{across}" cy="{up}" '
            f'r="{3 if event.kind == "checkpoint" else 5}"><title>{tip}</title></circle>'
        )
    labels = [(tick, f"{tick:g} {name}") for tick in x.ticks()]
    return _frame("Step against time", width, x, labels, y, marks, 1)


def _frame(
    title: str,
    width: int,
    x: _Axis,
    labels: Sequence[tuple[float, str]],
    y: _Axis,
    marks: Sequence[str],
    least: float = 0,
) -> str:
    grid = "".join(
        f'<line class="grid" x1="{x.start}" x2="{x.stop}" y1="{y.at(tick)}" y2="{y.at(tick)}"/>'
        f'<text x="{LEFT - 8}" y="{y.at(tick) + 4}" text-anchor="end">{_short(tick)}</text>'
        for tick in y.ticks(least)
    )
    under = "".join(
        f'<text x="{x.at(tick)}" y="{HEIGHT - 6}" text-anchor="middle">{label}</text>'
        for tick, label in labels
    )
    opening = f'<svg viewBox="0 0 {width} {HEIGHT}" role="img" aria-label="{escape(title)}">'
    return f"{opening}{grid}{under}{''.join(marks)}</svg>"


def _short(value: float) -> str:
    for unit, suffix in ((1e9, "G"), (1e6, "M"), (1e3, "k")):
        if abs(value) >= unit:
            return f"{value / unit:g}{suffix}"
    return f"{value:g}"
