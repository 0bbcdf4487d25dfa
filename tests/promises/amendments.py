"""The promises of docs/guides/amend.md, as pure tests of a record."""

import tomllib
from functools import reduce


def in_force(history):
    """Each amendment's last step before it, and all the keys that have been set by then."""
    return [pair for event in history.of["amendments"] for pair in event["in_force"]]


def batch_of(history, step):
    train = tomllib.loads(history.job["config"])["train"]
    keys = [{}, *(keys for after, keys in in_force(history) if after < step)][-1]
    batch = keys.get("train.batch", train["batch"])
    return next((rows for last, rows in train.get("ramp", []) if step <= last), batch)


def rightly_refused(call):
    """A live job may pass the step that was asked for while the command starts."""
    late = "--step" in call["words"] and "has committed the steps up to" in call["error"]
    return call["code"] == 2 and (late or call["name"] in ("bad amend", "bad vouch"))


def an_amendment_is_written_once_or_not_at_all(history):
    """Code 0 means one entry, and a refusal none. After a store's failure it may be either."""
    reasons = [entry["reason"] for entry in history.logged("amended")]
    for call in history.of["call"]:
        if call["name"] in ("amend", "bad amend"):
            (reason,) = [word[9:] for word in call["words"] if word.startswith("--reason=")]
            allowed = {0: [1], 75: [0, 1]}.get(call["code"], [0])
            if reasons.count(reason) not in allowed or (reason == "bad" and call["code"] != 2):
                count = reasons.count(reason)
                yield f"`amend` {reason} ended with {call['code']}, and has {count} entries"


def an_amendment_begins_where_it_should(history):
    """At its `--step`, or else where its generation ends. Never at a committed step."""
    asked = {
        word[9:]: int(call["words"][call["words"].index("--step") + 1]) - 1
        for call in history.of["call"]
        for word in call["words"]
        if call["name"] == "amend" and "--step" in call["words"] and word.startswith("--reason=")
    }
    calls = [call["words"] for call in history.of["call"] if "--withdraw" in call["words"]]
    withdrawing = {word[9:] for words in calls for word in words if word.startswith("--reason=")}
    afters, step = [], 0
    for entry in history.entries:
        if entry["type"] in ("generation", "ended", "rewound"):  # A rewind moves none.
            afters = [step if after is None else after for after in afters]
        step = history.ledger.heads[entry["hash"]]["step"]
        if entry["type"] == "amended":
            after = entry["after"]
            if after != asked.get(entry["reason"], None if after is None else step):
                yield f"entry {entry['index']} amends the steps after {after}, unasked"
            if after is not None and after < step:
                yield f"entry {entry['index']} amends the committed step {after + 1}"
            first = step if after is None else after
            last = first - (entry["reason"] in withdrawing)
            afters = [each for each in afters if (step if each is None else each) <= last] + [after]
    if afters != [after for after, _ in in_force(history)]:
        yield f"the run's amendments don't begin after the steps {afters}"


def every_row_is_computed_once(history):
    """formats.md: whoever claimed them, each stage's rows add up to the batch that was in force."""
    layouts = {entry["number"]: entry["layout"] for entry in history.logged("generation")}
    for entry in history.logged("steps"):
        stages = [stage["hosts"] for stage in layouts[entry["generation"]]["stages"]]
        for record in entry["records"]:
            rows, batch = record["rows"], batch_of(history, record["step"])
            totals = [sum(rows[host] for host in hosts) for hosts in stages] or [sum(rows)]
            if set(totals) != {batch} or sum(totals) != sum(rows):
                yield f"step {record['step']} has the rows {rows}, of a batch of {batch}"


def the_config_has_every_amendment_that_has_begun(history):
    for config in history.of["config"]:
        for key, value in config["due"].items():
            if (
                "checkpoint" not in key
                and reduce(dict.get, key.split("."), config["shown"]) != value
            ):
                yield f"`config` at {config['at']:.1f} s lacks {key} = {value}"


PROMISES = [
    the_config_has_every_amendment_that_has_begun,
    an_amendment_is_written_once_or_not_at_all,
    an_amendment_begins_where_it_should,
    every_row_is_computed_once,
]
