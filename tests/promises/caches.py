"""The promises about what hosts keep and what is stored only once, as pure tests of a record."""

import json
import re
import tomllib
from collections import Counter
from itertools import pairwise

from tests.promises.restores import is_an_outrun_backup

FROZEN_SHARD = re.compile(r"frozen/\w+\.shard")


def frozen_weights_are_stored_once(history):
    """backups.md: all full checkpoints name the same files. Training rebuilds a damaged one."""
    if "lora" not in tomllib.loads(history.job["config"]):
        return
    for left in history.of["left"]:
        saves = history.ledger.heads[history.entries[-1]["hash"]]["saves"]
        full = [f"step-{c['step']:09}-gen-{c['generation']:06}" for c in saves if "base" not in c]
        named = {frozenset(filter(FROZEN_SHARD.match, left["shards"].get(x) or [])) for x in full}
        if len(named) != 1 or not all(named):
            yield f"the checkpoints name {sorted(map(len, named))} frozen shards, not one set"
    for fault in history.faults("frozen"):
        verified = [c for c in history.of["call"] if c["name"] == "verify"]
        later = [call for call in verified if call["began"] > fault["at"]]
        if not any(names_a_frozen_shard(history, call) for call in later):
            yield f"`verify` didn't name {fault['file']}"
        end = history.after(fault["at"], "recovered")
        *_, call = (call for call in history.calls("status") if call["at"] < end)
        for generation in json.loads(call["lines"][0])["generations"]:
            is_new = generation["generation"] > fault["generation"]
            if is_new and generation["step"] < fault["saved"]:
                yield f"the loss of {fault['file']} cost the saved step {fault['saved']}"


def names_a_frozen_shard(history, call):
    """Whether it gave code 3 for a planted fault, before training had gone on."""
    return call["code"] == 3 and any(
        fault["file"] in call["error"] and call["began"] < history.after(fault["at"], "recovered")
        for fault in history.faults("frozen")
    )


def reached(history):
    """How often the hosts used some mechanisms that show in no step."""
    counts = sum((Counter(each["calls"]) for each in history.of["reached"]), Counter())
    for entry in history.logged("generation"):
        counts["slow hosts left out"] += "slowed the job" in entry["cause"]
        counts["old authors"] += "old_authors" in entry
    counts["outrun backups"] = sum(map(is_an_outrun_backup, history.of["call"]))
    return +counts


def summary(history):
    """How often a storm reached each cache."""
    staged = []
    for last, new in pairwise(history.logged("generation")):
        before, after = _stages_by_name(last), _stages_by_name(new)
        if before.keys() != after.keys():
            staged += [before[name] == after[name] for name in before.keys() & after.keys()]
    loads = [entry["loading"] for entry in history.logged("steps") if entry.get("loading")]
    unread = sum(not load["store"]["nbytes"] for load in loads)
    weights, early = (sum(bool(load.get(key)) for load in loads) for key in ("kept", "computing"))
    text = f"\nOf {len(loads)} loads, {unread} read no shard, {weights} kept weights,"
    text += f" and {early} had passes beside them."
    causes = {entry["number"]: entry["cause"] for entry in history.logged("generation")}
    silences = re.findall(r"silent for ([\d.]+) s", " ".join(causes.values()))
    text += f" Silences: {', '.join(silences) or 'none'}."
    text += f" Reached: {dict(reached(history))}."
    return text + f" {sum(staged)} of {len(staged)} survivors kept their stage." * bool(staged)


def _stages_by_name(generation):
    stages = enumerate(generation["layout"]["stages"])
    return {generation["hosts"][x]["name"]: number for number, s in stages for x in s["hosts"]}


PROMISES = [frozen_weights_are_stored_once]
