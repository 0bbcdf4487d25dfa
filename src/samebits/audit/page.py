"""A report's page. It has no script and loads nothing, and all text from the run is escaped."""

import shlex
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from html import escape
from importlib.resources import files
from itertools import groupby
from typing import Any

import msgspec

from samebits import text
from samebits.audit import charts
from samebits.audit.facts import LoggedEvent, Report
from samebits.audit.receipts import Checked, StepRange, in_words
from samebits.results.record import tokens_a_second
from samebits.trust.faults import Fault

_POLICY = "default-src 'none'; style-src 'unsafe-inline'"
_KINDS = ("generation", "checkpoint", "fault", "rewind", "amendment", "end")
_TITLES = {"grad_norm": "Gradient norm", "weight_norm": "Weight norm", "lr": "Learning rate"}
_MOST_IN_A_LEGEND = 8


class _Html(str):
    """Markup that is safe as it is. Any other value is escaped on its way into a tag."""


def _tag(name: str, *children: object, kind: str = "") -> _Html:
    inside = "".join(
        c if isinstance(c, _Html) else escape(text.printable(str(c))) for c in children
    )
    attributes = f' class="{escape(kind)}"' if kind else ""
    return _Html(f"<{name}{attributes}>{inside}</{name}>")


def render(facts: Report) -> str:
    name = facts.url.rpartition("/")[2]
    style = files("samebits.audit").joinpath("report.css").read_text("utf-8")
    body = _tag(
        "main",
        _tag(
            "header",
            _tag("p", "samebits run report", kind="over"),
            _tag("h1", name),
            _tag("p", f"{facts.url} · written {text.moment(facts.written)}", kind="quiet"),
        ),
        _verdict(facts),
        _audits(facts),
        _spot_checks(facts),
        _figures(facts),
        _curves(facts),
        _metrics(facts),
        _timeline(facts),
        _tag("div", _spec(facts), _tag("div", _fingerprints(facts), _machines(facts)), kind="pair"),
    )
    return (
        '<!doctype html>\n<html lang="en"><head><meta charset="utf-8">'
        f'<meta http-equiv="Content-Security-Policy" content="{_POLICY}">'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f"{_tag('title', name, ' · samebits')}<style>{style}</style></head>"
        f"<body>{body}</body></html>\n"
    )


def _verdict(facts: Report) -> _Html:
    found = facts.verification
    entries = text.count(found.entries, "log entry", "log entries")
    title, checked = "Log verified", f"{entries} match their hashes. No checkpoint was read."
    if facts.checkpoints_read:
        checkpoints = text.count(len(found.checkpoints), "checkpoint")
        title = "Verified"
        checked = f"{entries} and every byte of {checkpoints} match their hashes."
    checked += " That recomputes no step: samebits replay does."
    if found.problems:
        title = f"Damaged: {text.count(len(found.problems), 'problem')}"
    elif found.unproven:
        title = "Intact, but unproven"
    elif found.unknown:
        title = "Intact, but its parent was not checked"
    doubts = tuple(f"The run is unproven: {reason}" for reason in found.unproven)
    command = shlex.join(["samebits", "verify", facts.url, "--head", found.head])
    keep = _tag("p", "Keep the log's head hash. With it, any later edit or cut can be detected:")
    return _tag(
        "section",
        _tag("h2", title),
        "" if found.problems else _tag("p", checked),
        _tag("ul", *(_tag("li", line) for line in found.problems + doubts + found.notes)),
        *((keep, _tag("pre", command)) if found.ok else ()),
        kind="verdict good" if found.ok else "verdict bad",
    )


def _audits(facts: Report) -> _Html:
    audits = facts.audits
    done = sum(span.last - span.first + 1 for span in audits.recomputed)
    title = f"{done:,} of {text.count(len(facts.steps), 'step')} recomputed"
    mood = "partial" if audits.not_recomputed or not done else "good"
    if any(each.disputes for each in audits.receipts):
        title, mood = f"A replay differs. {title}", "bad"
    if audits.receipts:
        heads = ("Receipt", "Result", "Steps that matched", "Processors", "Head")
        table = _table(map(_receipt_row, audits.receipts), heads, "receipts")
        note = "A receipt is as good as the word of its signer, or else of whoever gave it to you."
        note += " None vouches for a held-out loss, or for a layer's norms."
    else:
        table, note = _Html(), "No receipt was given. samebits replay --json prints one."
    return _tag(
        "section",
        _tag("h2", title),
        _coverage(facts, audits.recomputed),
        _tag("p", f"Steps that no receipt covers: {in_words(audits.not_recomputed)}."),
        table,
        _tag("p", note, kind="quiet"),
        kind=f"verdict {mood}",
    )


def _spot_checks(facts: Report) -> _Html:
    checks = facts.spot_checks
    if not checks.passed and not checks.faults:
        why = _tag("p", "No piece of this run's work was redone while it trained.", kind="quiet")
        return _tag("section", _tag("h2", "No spot checks"), why, kind="verdict partial")
    title = f"{text.count(checks.passed, 'spot check')} passed"
    table = _Html()
    if checks.faults:
        title += f", and {text.count(len(checks.faults), 'wrong result')} found"
        heads = ("Seen at", "Host", "Voided steps", "What happened")
        table = _table(map(_fault_row, checks.faults), heads, "receipts faults")
    note = (
        "A spot check redoes one kernel call on another core. A sweep of them finds a core that "
        "errs in every step, but may miss a rarer error. Only a replay recomputes a whole step."
    )
    uncleared = in_words(checks.not_cleared)
    return _tag(
        "section",
        _tag("h2", title),
        _coverage(facts, checks.cleared),
        _tag("p", f"Steps after which not all of their hosts passed a full sweep: {uncleared}."),
        table,
        _tag("p", note, kind="quiet"),
        kind=f"verdict {'rewind' if checks.faults else 'generation'}",
    )


def _fault_row(fault: Fault) -> Sequence[object]:
    hosts = [f"{host.hostname}{' (in doubt)' * (not host.confirmed)}" for host in fault.hosts]
    steps = [StepRange(fault.kept + 1, fault.last, "")] if fault.kept < fault.last else []
    voided = in_words(steps)
    if fault.checkpoints:
        voided += f"\nwith {text.count(len(fault.checkpoints), 'checkpoint')}"
    seen = f"step {fault.step}\ngeneration {fault.generation}"
    return seen, "\n".join(hosts) or "unknown", voided, fault.text


def _coverage(facts: Report, filled: Sequence[StepRange]) -> _Html:
    """A bar of the run's steps."""
    if not filled:
        return _Html()
    first, width = facts.steps[0].step, facts.steps[-1].step - facts.steps[0].step + 1
    parts = (
        f'<i style="left:{(span.first - first) / width:.3%};'
        f'width:{(span.last - span.first + 1) / width:.3%}"></i>'
        for span in filled
    )
    return _tag("div", *map(_Html, parts), kind="coverage")


def _receipt_row(checked: Checked) -> Sequence[object]:
    receipt, found = checked.receipt, checked.receipt.difference
    if checked.foreign:
        kind, result, detail = "fault", "not of this history", checked.foreign
    elif found:
        kind, result = ("fault", "differs") if checked.disputes else ("rewind", "since rewound")
        detail = str(found.error())
    elif receipt.undecided:
        kind, result = "fault", "undecided"
        detail = f"The replay's own cores had two results for step {receipt.undecided[0]}."
    else:
        kind, result, detail = "good", "equal", ""
    steps = in_words(receipt.steps)
    if receipt.seed is not None:
        steps += f"\n{receipt.sample} of {receipt.stretches} stretches, by the seed {receipt.seed}"
    tool = f"samebits {receipt.samebits}" + ", plain interpreter" * receipt.plain
    signed = f"signed by {receipt.signer}" if receipt.signer else "not signed"
    return (
        f"{checked.name}\n{text.moment(receipt.time)}\n{signed}",
        _tag("div", _tag("span", result, kind=f"badge {kind}"), _tag("p", detail, kind="quiet")),
        steps,
        "\n".join((*receipt.processors, tool)),
        _tag("code", receipt.head[:16]),
    )


def _figures(facts: Report) -> _Html:
    steps = facts.steps
    tokens, rate = sum(r.tokens for r in steps), tokens_a_second(steps)
    loss = next((r.loss for r in reversed(steps) if r.loss is not None), None)
    total = facts.spec.get("train", {}).get("steps")
    total = facts.amendments[-1].steps if facts.amendments else total
    figures = {
        f"of {total:,} steps" if total else "steps": f"{facts.verification.step:,}",
        "last loss": "-" if loss is None else f"{loss:.4f}",
        "parameters": f"{facts.parameters:,}",
        "tokens": f"{tokens:,}",
        "tokens/s while stepping": "-" if rate is None else f"{rate:,.0f}",
        "generations": f"{len(facts.generations):,}",
    }
    cells = (_tag("div", _tag("b", value), _tag("span", label)) for label, value in figures.items())
    return _tag("div", *cells, kind="figures")


def _curves(facts: Report) -> _Html:
    losses = [(r.step, r.loss) for r in facts.steps if r.loss is not None]
    held_out = [(r.step, r.eval_loss) for r in facts.steps if r.eval_loss is not None]
    speeds = [(r.step, r.tokens / r.seconds) for r in facts.steps if r.seconds > 0]
    title = "Loss by step, with held-out loss as dots" if held_out else "Loss by step"
    return _tag(
        "div",
        _section(title, _Html(charts.curve(title, losses, held_out))),
        _section("Tokens a second, by step", _Html(charts.curve("Speed", speeds, from_zero=True))),
        kind="pair",
    )


def _metrics(facts: Report) -> _Html:
    series: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for record in facts.steps:
        own = {"train/grad_norm": record.grad_norm, "train/lr": record.lr}
        for name, value in (own | record.metrics).items():
            if value is not None and abs(value) < 1e30:
                series[name].append((record.step, value))
    sections = []
    groups: dict[str, dict[str, charts.Points]] = defaultdict(dict)
    for name, points in series.items():
        kind, _, rest = name.partition("/")
        if kind == "train":
            dots = series.get(f"eval/{rest}", [])
            title = f"{_TITLES.get(rest, rest)}, by step" + ", and held out as dots" * bool(dots)
            sections.append(_section(title, _Html(charts.curve(title, points, dots, name=rest))))
        elif kind in _TITLES:
            groups[f"{_TITLES[kind]} of each layer"][rest] = points
        elif "/" in rest:
            held_out, _, metric = rest.partition("/")
            groups[f"{metric}, on each held-out set"][held_out] = points
    for title, lines in sorted(groups.items(), key=lambda item: "held-out" in item[0]):
        chart = charts.lines(title, lines, from_zero="held-out" not in title)
        sections.append(_section(title, _Html(chart), _legend(list(lines))))
    return _tag("div", *sections, kind="pair")


def _legend(names: Sequence[str]) -> _Html:
    """A chart's legend, which names only a few of many lines. Pointing at one shows its name."""
    last = len(names) - 1
    places = sorted({*range(0, last, last // _MOST_IN_A_LEGEND + 1), last})
    badges = (
        f'<span class="badge layer" {charts.depth(place, len(names))}>'
        f"{escape(text.printable(names[place]))}</span> "
        for place in places
    )
    return _tag("p", *map(_Html, badges), kind="legend")


def _timeline(facts: Report) -> _Html:
    heads = ("Time", "Step", "Event", "What happened")
    return _section(
        "Timeline: the step reached, against time",
        _tag("p", *(_badge(kind) for kind in _KINDS), kind="legend"),
        _Html(charts.timeline(facts.events)),
        _table(_event_rows(facts.events), heads, "events"),
    )


def _event_rows(events: Sequence[LoggedEvent]) -> Iterator[Sequence[object]]:
    """One row for each event, but one for all the checkpoints between two other events."""
    for saves, group in groupby(events, lambda event: event.kind == "checkpoint"):
        run = list(group)
        if saves and len(run) > 1:
            words = f"{len(run):,} checkpoints, of steps {run[0].step:,} to {run[-1].step:,}."
            run = [msgspec.structs.replace(run[-1], text=words)]
        for event in run:
            yield text.moment(event.time), f"{event.step:,}", _badge(event.kind), event.text


def _spec(facts: Report) -> _Html:
    sections = {key: facts.spec.get(key) for key in ("model", "train", "optimizer", "schedule")}
    if facts.spec and not sections["model"]:
        sections["model"] = "the user's own, stored as its traced operations"
    amended = (_tag("p", amendment.describe()) for amendment in facts.amendments)
    return _section("Spec", _table(_flatten(sections)), *amended)


def _fingerprints(facts: Report) -> _Html:
    rows = {
        "log head": facts.verification.head,
        "last digest": facts.steps[-1].digest if facts.steps else None,
        "spec": facts.spec_hash,
        "data": facts.spec.get("data"),
        "starting weights": None if facts.parent else facts.spec.get("weights"),
        "parent's head": facts.parent.head if facts.parent else None,
        "parent's spec": facts.parent.spec if facts.parent else None,
    }
    hashes = ((label, _tag("code", value)) for label, value in rows.items() if value)
    kept = [("kept checkpoints", ", ".join(map(str, facts.kept)) or "none")]
    sources: list[tuple[str, object]] = [*_data_rows(facts.sources.data)]
    for later in facts.amended_data:
        sources.append((f"data from step {later.first_step}", _tag("code", later.fingerprint)))
        sources += _data_rows(later.table)
    return _section("Fingerprints and data", _table([*hashes, *sources, *kept]))


def _data_rows(table: dict[str, Any]) -> Iterator[tuple[str, str]]:
    """A tokenizer's record can hold its whole vocabulary."""
    return _flatten({"data": table | {"tokenizer_built": None}})


def _machines(facts: Report) -> _Html:
    seen: dict[str, dict[str, None]] = {}
    for period in facts.generations:
        hosts = *period.hosts, *period.joiners
        machines = (("machines", host.machine) for host in hosts if host.machine)
        for label, value in (*period.versions.items(), *machines):
            seen.setdefault(label, {})[value] = None
    rows = {
        "arithmetic": facts.spec.get("arithmetic", "unknown"),
        "store format": facts.store_format,
        **{label: "\n".join(values) for label, values in seen.items()},
    }
    return _section("Versions and machines", _table(rows.items()))


def _flatten(tables: dict[str, Any]) -> Iterator[tuple[str, str]]:
    for name, table in tables.items():
        items = table.items() if isinstance(table, dict) else [("", table)]
        for key, value in items:
            if value not in (None, [], ()):
                shown = value if isinstance(value, str) else msgspec.json.encode(value).decode()
                yield f"{name}.{key}".rstrip("."), shown


def _badge(kind: str) -> _Html:
    return _tag("span", kind, kind=f"badge {kind}")


def _section(title: str, *children: object) -> _Html:
    return _tag("section", _tag("h2", title), *children)


def _table(
    rows: Iterable[Iterable[object]], heads: Sequence[str] = (), kind: str = "keys"
) -> _Html:
    head = _tag("tr", *(_tag("th", head) for head in heads)) if heads else ""
    body = (_tag("tr", *(_tag("td", cell) for cell in row)) for row in rows)
    return _tag("table", head, *body, kind=kind)
