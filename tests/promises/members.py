"""The promises of the fleet's step in docs/reference/protocol.md, as pure tests of a record."""

import json
from collections import Counter, defaultdict

NAMED_STEPS = 3
LOOKS = 10  # at a disk, in the second for which a new state waits for room
GROWTH = {"kB": 3 << 10, "threads": 4, "files": 4}


def lineups(history):
    """Each entry, after the last `generation` and the last entry that named hosts."""
    generation = lineup = {}
    for entry in history.entries:
        generation = entry if entry["type"] == "generation" else generation
        lineup = entry if entry["type"] in ("generation", "members") else lineup
        yield generation, lineup, entry


def fleets(history):
    """For each generation that takes the fleet's step, the one in which its processes began."""
    return {e["number"]: e["fleet"] for e in history.logged("generation") if "fleet" in e}


def is_first_base(checkpoint):
    """formats.md: a new run's initial state is only a base, and counts as no checkpoint."""
    return checkpoint["step"] == 0 and checkpoint.get("interim")


def at_work(lineup):
    return {host["name"] for host in lineup.get("hosts", ()) if host.get("address")}


def positions_of_changes(history):
    """The generation and step of each `members` entry. In a redo, the log has later steps too."""
    step = 0
    for generation, _, entry in lineups(history):
        if entry is generation:
            step = (entry["checkpoint"] or {"step": 0})["step"]
        elif entry["type"] == "steps":
            step = entry["records"][-1]["step"]
        elif entry["type"] == "members":
            yield entry["generation"], step


def was_away(history, client, after, before):
    """Whether the log has that client's host as gone from a fleet between those steps."""
    names = {each["host"] for each in history.of["opened"] if each["client"] == client}
    for _, lineup, entry in lineups(history):
        is_between = any(after < each["step"] <= before for each in entry.get("records", ()))
        gone = {host["name"] for host in lineup.get("hosts", ())} - at_work(lineup)
        if is_between and names & gone:
            return True
    return False


def a_change_of_hosts_ends_no_process_of_another(history):
    """Nor does the loss of the leader."""
    for host in history.of["processes"]:
        if not host["struck"] and (host["before"] != host["after"] or not host["before"]):
            change = f"{host['before']} became {host['after']}"
            yield f"client {host['client']} was spared at {host['began']:.1f} s, but {change}"


def the_log_names_every_author(history):
    """Invariant 3: a host that has gone stays named until all steps that it knew are committed."""
    step, owed, last = 0, {}, {"hosts": []}
    for generation, lineup, entry in lineups(history):
        where = f"entry {entry['index']}"
        if entry["type"] == "members" and (
            "fleet" not in generation or entry["generation"] != generation["number"]
        ):
            yield f"{where} changes the hosts of no live fleet"
        if entry is generation and entry.get("fleet") in (None, entry["number"]):
            step, owed, last = (entry["checkpoint"] or {"step": 0})["step"], {}, entry
        elif entry is lineup:
            # It may have gone while the last increment was on its way to the log.
            owed |= dict.fromkeys(at_work(last) - at_work(entry), step - 1 + NAMED_STEPS)
            named, last = {host["name"] for host in entry["hosts"]}, entry
            if early := [name for name, due in owed.items() if step < due and name not in named]:
                yield f"{where} drops {early} while their steps are open"
        elif entry["type"] == "saved":
            step = max(step, entry["checkpoint"]["step"])
        elif entry["type"] == "steps" and "fleet" in generation:
            for record in entry["records"]:
                if {len(record["rows"]), len(record["compute"])} != {len(lineup["hosts"])}:
                    yield f"step {record['step']} has the rows {record['rows']} of other hosts"


def the_log_names_whoever_knew_a_step_as_open(history):
    """Invariant 3, to the step. The log alone can't tell when a host went, but the host can."""
    knew = defaultdict(set)
    for each in history.of["opened"]:
        for step in each["steps"]:
            knew[each["fleet"], step].add((each["generation"], each["host"]))
    for generation, lineup, entry in lineups(history):
        for record in entry.get("records", ()) if "fleet" in generation else ():
            # A later leader logs the step again if it wasn't saved, and may have new hosts by then.
            told = knew[generation["fleet"], record["step"]]
            hosts = {host for number, host in told if number <= generation["number"]}
            if not hosts:
                yield f"no host has written down that it worked on step {record['step']}"
            if unnamed := hosts - {host["name"] for host in lineup["hosts"]}:
                yield f"{sorted(unnamed)} may have had a part in step {record['step']}, unnamed"


def a_fleet_outlives_only_its_leader(history):
    """Invariant 4: it goes on after no void, rewind, amendment or end."""
    fleet = None
    for entry in history.entries:
        if entry["type"] in ("rewound", "ended"):
            fleet = None
        elif entry["type"] == "generation":
            if entry.get("fleet") not in (None, entry["number"], fleet):
                yield f"generation {entry['number']} goes on with the fleet {entry['fleet']}"
            fleet = entry.get("fleet")


def every_step_is_saved_before_the_next(history):
    """Invariant 2. So a fleet logs a step again only if it was lost before its increment."""
    unsaved = None
    for generation, _, entry in lineups(history):
        if entry is generation or (
            entry["type"] == "saved" and entry["checkpoint"]["step"] == unsaved
        ):
            unsaved = None
        elif entry["type"] == "steps" and "fleet" in generation:
            if unsaved or len(entry["records"]) > 1:
                yield f"entry {entry['index']} commits a step before the last one is saved"
            unsaved = entry["records"][-1]["step"]


def kept_time_is_no_more_than_has_passed(history):
    for call in history.calls("status") if history.job.get("fleet") else ():
        times = (json.loads(call["lines"][0])["last"] or {}).get("times") or [0]
        if min(times) < 0 or times[0] > call["at"]:
            yield f"`status` at {call['at']:.1f} s has the times {times}"


def nobody_vouches_for_a_wrong_machine(history):
    for call in history.calls("bad vouch"):
        yield f"`vouch` at {call['at']:.1f} s wasn't refused"


def no_process_keeps_growing(history):
    """Each is compared with the most that it held in the first half of a long run."""
    looks = history.of["holdings"]
    early, last = looks[: len(looks) // 2], looks[-1]["processes"] if len(looks) > 1 else []
    for process in last:
        before = [x for look in early for x in look["processes"] if x["pid"] == process["pid"]]
        for what, slack in GROWTH.items():
            if before and process[what] > (most := max(x[what] for x in before)) + slack:
                yield f"{process['name']} grew from {most} to {process[what]} {what}"


def a_host_keeps_to_its_disk(history):
    """layout.md: states take what was planned for them, and all else gives way to them."""
    for look in history.of["overfull disk"]:
        if look["looks"] == LOOKS + 1:
            yield f"a host's files stayed beyond its plan: {look}"


def no_message_crosses_in_the_clear(history):
    """network.md, on what a listener can read."""
    for cable in history.of["cable"]:
        if cable["readable"]:
            yield f"{cable['readable']} of {cable['packets']} packets had a readable message"


def the_storm_met_a_fleet(history):
    """No promise, but a storm in lockstep would pass all the others."""
    if history.job.get("fleet") and not (steps(history) and history.logged("members")):
        yield "no fleet both trained and changed its hosts"


def steps(history):
    numbers = fleets(history)
    return sum(len(e["records"]) for e in history.logged("steps") if e["generation"] in numbers)


def summary(history):
    if not (numbers := fleets(history)):
        return ""
    spared = Counter(not host["struck"] for host in history.of["processes"])[True]
    waits = ", ".join(f"{e['seconds']:.0f} s ({e['despite']})" for e in history.of["went on"])
    facts = "packets", "flipped", "late"
    cables = [{name: cable[name] for name in facts} for cable in history.of["cable"]]
    return f"\nCables: {cables}." * bool(cables) + (
        f"\n{len(set(numbers.values()))} fleets took {steps(history)} steps under {len(numbers)} "
        f"leaders, with {len(history.logged('members'))} changes of hosts. Hosts were spared "
        f"{spared} times. From a lasting fault to four more steps: {waits or 'none'}."
    )


PROMISES = [
    a_change_of_hosts_ends_no_process_of_another,
    the_log_names_every_author,
    the_log_names_whoever_knew_a_step_as_open,
    a_fleet_outlives_only_its_leader,
    every_step_is_saved_before_the_next,
    kept_time_is_no_more_than_has_passed,
    nobody_vouches_for_a_wrong_machine,
    no_process_keeps_growing,
    a_host_keeps_to_its_disk,
    no_message_crosses_in_the_clear,
    the_storm_met_a_fleet,
]
