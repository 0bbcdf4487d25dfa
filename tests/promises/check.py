"""The documented promises, as pure tests of a record. Nothing here imports samebits."""

import json
import math
import re
import tomllib
from bisect import bisect_left
from collections import Counter, defaultdict
from functools import cache, cached_property

from tests.promises import amendments, caches, fed_rows, interim, members, restores, voids

parse = cache(json.loads)
BITS = ("digest", "loss", "grad_norm", "tokens", "skipped", "lr", "tokens_seen")
MECHANISMS = ("held", "muon", "helping")
AIMS = {"tight_saves": "spilled shards", "held_directions": "held directions"}
AIMS |= {"old_authors": "old authors"}
AIMS |= {"skipped_padding": "short passes", "slow_backups": "outrun backups"}
AIMS |= {"poisoned_pages": "poisoned pages", "spoilt_differences": "early differences"}
AIMS |= {"parcels": "parcels", "stragglers": "relayed differences"}
AIMS |= {"small_disks": "frames on a small disk"}
MANY = 9  # hosts, which a crowd must reach. No code path depends on the number.
OVERTAKEN = "Nothing is damaged."
MISSED = r"This host missed the steps after (\d+) and before (\d+)"
SCREEN = {
    "Step": r"step (?P<step>\d+)/\d+  (?:skipped by train.skip, (?:at|with) )?"
    r"(?P<loss>loss \S+|no targets) .* digest (?P<digest>\w+)  saved (?P<saved>\d+)"
    r"(?:  [\d :-]+ UTC)?",
    "Started": r"Generation (?P<generation>\d+) from step (?P<step>\d+)\b.*",
    "Outcome": r"\w+ at step (?P<step>\d+)\. (?:Step (?P<saved>\d+)|Nothing) is saved.*",
}


def told(text):
    """What a line of the CLI or of the API client says, as the API's event."""
    if text.startswith('{"event"'):
        return parse(text)
    for event, pattern in SCREEN.items():
        if match := re.fullmatch(pattern, text):
            facts = match.groupdict("0").items()
            return {"event": event} | {k: v if k in BITS else int(v) for k, v in facts}
    return {"event": "Notice", "text": text}


class History:
    """A record, indexed. `entries` is the run's log, as the last reader saw it."""

    def __init__(self, record):
        self.of = defaultdict(list)
        for event in restores.without_what_was_given_up(record):
            self.of[event["kind"]].append(event)
        self.job, self.over = self.of["job"][0], self.of["over"][0]["at"]
        self.is_fed = self.job["name"] == "fed"
        self.said = [line | told(line["text"]) for line in self.of["line"]]
        self.reference = {row["step"]: row for row in self.last("reference")}
        self.entries = [
            row["entry"] | {"index": row["index"], "hash": row.get("hash")}
            for row in self.last("entries")
        ]
        for generation in self.logged("generation"):
            generation["layout"].setdefault("stages", [])  # Release 0.4.0 had none.
        self.traces = [host for event in self.of["traces"] for host in event["hosts"]]
        self.damaged = {identity(fault["checkpoint"]): fault for fault in self.faults("damage")}

    @cached_property
    def ledger(self):
        return voids.Ledger(self)

    def calls(self, *names):
        return [call for call in self.of["call"] if call["name"] in names and call["code"] == 0]

    def last(self, name):
        return [parse(line) for call in self.calls(name)[-1:] for line in call["lines"]]

    def faults(self, *names):
        return [fault for fault in self.of["fault"] if fault["name"] in names]

    def logged(self, kind):
        return [entry for entry in self.entries if entry["type"] == kind]

    def output(self, client):
        return "\n".join(line["text"] for line in self.of["line"] if line["client"] == client)

    def store_failed(self, began, ended):
        """Whether the store was out in a round that overlaps that time."""
        return any(
            fault["at"] <= ended and began <= self.after(fault["at"], "recovered")
            for fault in self.faults("store")
        )

    def after(self, at, kind):
        return next((event["at"] for event in self.of[kind] if event["at"] > at), math.inf)


def key(checkpoint):
    return checkpoint and (checkpoint["generation"], checkpoint["step"])


def folder(checkpoint):
    name = f"step-{checkpoint['step']:09}-gen-{checkpoint['generation']:06}"
    return name + "-sums" * ("base" in checkpoint)


def identity(checkpoint):
    """Its generation and step, and whether it is an increment."""
    return checkpoint and (*key(checkpoint), "base" in checkpoint)


def parts(history):
    """formats.md: for each checkpoint that was saved, those that it is built on."""
    saved = {identity(each): each for each in voids.all_saves(history)}
    found = {}
    for name, checkpoint in saved.items():
        found[name], part = [], checkpoint
        while "base" in part:
            is_increment = part["previous"][0] > checkpoint["base"][0]
            step, generation = part["previous"] if is_increment else checkpoint["base"]
            found[name].append(part := saved[generation, step, is_increment])
    return found


def every_step_equals_the_reference(history):
    """README, promises 1 and 3: on the screen, in callbacks, in the log, and redone ones too.

    Only a step that a bad machine touched may differ, if it is voided and no reader shows it after.
    """
    rows = [(f"client {e['client']}", e) for e in history.said if e["event"] == "Step"]
    rows += [("the log", r) for entry in history.logged("steps") for r in entry["records"]]
    saves = (entry["checkpoint"] for entry in history.logged("saved"))
    rows += [("a checkpoint", each) for each in saves if not members.is_first_base(each)]
    rows += [("a copy", parse(line)) for c in history.calls("copy's log") for line in c["lines"]]
    rows = [(where, row, 0) for where, row in rows]
    lines = {line: call["began"] for call in history.calls("log") for line in call["lines"]}
    rows += [("`log`", parse(line), began) for line, began in lines.items()]
    rows += [
        ("`status`", parse(c["lines"][0])["last"], c["began"]) for c in history.calls("status")
    ]
    held_out = {step: row["eval_loss"] for step, row in history.reference.items()}
    every = tomllib.loads(history.job["config"]).get("eval", {}).get("every")
    for where, row, began in rows:
        if row and history.ledger.excuses(row, began):
            continue
        if row and "eval_loss" in row:
            due = bool(every) and row["step"] % every == 0
            if due != (row["eval_loss"] is not None):
                yield f"{where} has a held-out loss of {row['eval_loss']} for step {row['step']}"
        if row and (loss := row.get("eval_loss")) and held_out.get(row["step"]) != loss:
            yield f"{where} has another held-out loss for step {row['step']}"
        if row:
            true = history.reference.get(row["step"], {})
            if true and isinstance(row.get("loss"), str):
                shown = "no targets" if true["loss"] is None else f"loss {true['loss']:.4f}"
                true = {"loss": shown, "digest": true["digest"][:8]}
            if wrong := [n for n in BITS if n in row and row[n] != true.get(n)]:
                yield f"{where} has another {wrong[0]} for step {row['step']}"
            if "metrics" in row and of_training(row) != of_training(true):
                yield f"{where} has other metrics for step {row['step']}"


def of_training(row):
    return {name: v for name, v in row.get("metrics", {}).items() if not name.startswith("eval/")}


def only_what_is_committed_is_shown(history):
    """protocol.md: each generation, step and save that a host was told of is in the log."""
    starts = {
        e["number"]: (key(e["checkpoint"]) or (0, 0))[1] for e in history.logged("generation")
    }
    steps = {(e["generation"], r["step"]) for e in history.logged("steps") for r in e["records"]}
    saves = {0, *(entry["checkpoint"]["step"] for entry in history.logged("saved"))}
    # Only a host with no work can be out for a while, miss steps, and return to its generation.
    idle = {e["number"]: e["layout"]["ranks"].count(0) for e in history.logged("generation")}
    told_of = ((e["client"], re.search(MISSED, e["text"])) for e in history.of["line"])
    gaps = {(who, *map(int, said.groups())) for who, said in told_of if said}
    gaps = {gap for gap in gaps if members.was_away(history, *gap)}
    joins = set(members.positions_of_changes(history))
    places, behind, rechecks = {}, defaultdict(set), voids.rechecks(history)
    for line in history.said:
        who, event = line["client"], line["event"]
        if event == "Started":
            places[who] = line["generation"], line["step"]
            if line["generation"] in rechecks:  # Its entry names the checkpoint to train from.
                if line["step"] >= rechecks[line["generation"]]:
                    yield f"client {who} saw a recheck begin after its steps: {line['text']}"
            elif starts.get(line["generation"]) != line["step"] and places[who] not in joins:
                yield f"client {who} saw a start that isn't in the log: {line['text']}"
        elif event == "Step":
            generation, before = places.get(who, (None, None))
            places[who] = generation, line["step"]
            if places[who] not in steps:
                yield f"client {who} saw step {line['step']}, which {generation=} never logged"
            elif line["step"] != before + 1 and (who, before, line["step"]) not in gaps:
                behind[generation].add(who)
                if line["step"] <= before or len(behind[generation]) > idle[generation]:
                    yield f"client {who} saw step {line['step']} after {before} in {generation=}"
        if (line["step"] if event == "Saved" else line.get("saved") or 0) not in saves:
            yield f"client {who} saw a save that isn't in the log: {line['text']}"


def nothing_shown_is_lost(history):
    """A reader sees each step and save that anyone saw before it began, unless it was voided."""
    seen = [(e["at"], "step", e["step"]) for e in history.said if e["event"] == "Step"]
    seen += [(e["at"], "saved", e["step"]) for e in history.said if e["event"] == "Saved"]
    seen += [(e["at"], "saved", e["saved"]) for e in history.said if e.get("saved")]
    reads = []
    for call in history.calls("log", "status"):
        if call["name"] == "status":
            status = parse(call["lines"][0])
            facts = {"step": status["step"], "saved": status["saved"] or 0}
        else:
            facts = {"step": len(call["lines"])}
            if any(parse(line)["step"] != n for n, line in enumerate(call["lines"], 1)):
                yield f"`log` at {call['at']:.1f} s doesn't list each step once, in order"
        reads.append((call, facts))
        seen += [(call["at"], what, step) for what, step in facts.items()]
    # News from before a rewind may still be on its way until the hosts have recovered.
    losses = [(history.after(f["at"], "recovered"), f) for f in history.faults("rewind", "damage")]
    for entry, _ in voids.faults(history):
        first, last = (
            history.ledger.not_before(entry["index"]),
            history.ledger.not_after(entry["index"]),
        )
        losses.append((history.after(last, "recovered"), {"at": first, "step": entry["step"]}))
    for entry in history.logged("retired"):  # A wrong increment may fail a load before its void.
        if entry.get("damage") and entry["checkpoints"][0] in voids.wrong_increments(history):
            first = history.ledger.not_before(entry["index"])
            last = history.ledger.not_after(entry["index"])
            losses.append((history.after(last, "recovered"), {"at": first}))
    losses.sort(key=lambda loss: loss[0])
    highs = defaultdict(list)  # each new high, by how many voidings were over by then
    for at, what, step in sorted(seen):
        rising = highs[what, sum(end <= at for end, _ in losses)]
        if not rising or step > rising[-1][1]:
            rising.append((at, step))
    for call, facts in reads:
        for (what, over), rising in highs.items():
            if what in facts and (count := bisect_left(rising, (call["began"],))):
                floors = [
                    0 if what == "saved" else fault.get("step", math.inf)
                    for _, fault in losses[over:]
                    if fault["at"] < call["at"]
                ]
                if facts[what] < (due := min([rising[count - 1][1], *floors])):
                    when = f"`{call['name']}` at {call['at']:.1f} s"
                    yield f"{when} has {what} {facts[what]}, not {due}"


def there_is_one_history(history):
    """formats.md: entries never change, and only the live generation adds steps and saves."""
    final = [line for call in history.calls("entries")[-1:] for line in call["lines"]]
    for call in history.calls("entries"):
        if call["lines"] != final[: len(call["lines"])]:
            yield f"the log at {call['at']:.1f} s is no prefix of the final one"
    live, position, newest = None, 0, 0
    for index, entry in enumerate(history.entries):
        fits = entry["index"] == index
        match entry["type"]:
            case "generation":
                fits &= entry["number"] == newest + 1
                live = newest = entry["number"]
                position = (key(entry["checkpoint"]) or (0, 0))[1]
            case "steps":
                steps = [record["step"] for record in entry["records"]]
                fits &= entry["generation"] == live
                fits &= steps == list(range(position + 1, position + 1 + len(steps)))
                position += len(steps)
            case "members":
                fits &= entry["generation"] == live
            case "saved":
                generation, step = key(entry["checkpoint"])
                fits &= generation == live and step <= position
            case "ended" | "rewound":
                live = None
                if adopted := entry.get("adopted"):  # `restore` takes numbers for its copies.
                    fits &= adopted["generation"] >= newest
                    newest = adopted["generation"]
        if not fits:
            yield f"entry {index} ({entry['type']}) doesn't follow from those before it"


def resumes_use_the_last_sound_checkpoint(history):
    """README, promises 2 and 4, and the rules for what is kept."""
    kept, every = [], history.job["keep_every"]
    pinned = {fault["step"] for fault in history.faults("pin")}
    last = max((until["step"] for until in history.of["until"]), default=0)
    pinned |= {after for after, _ in amendments.in_force(history) if after <= last}
    pruned = {fault["step"] for fault in history.faults("prune")}
    uncounted, chained, spares = set(), False, set()
    damaged = dict(history.damaged)
    for name, chain in parts(history).items():
        for part in filter(history.damaged.__contains__, map(identity, chain)):
            damaged[name] = history.damaged[part]
    unsound = {*damaged, *map(identity, voids.wrong_increments(history))}
    for entry in history.entries:
        where = f"entry {entry['index']}"
        match entry["type"]:
            case "saved" if not members.is_first_base(entry["checkpoint"]):
                new = identity(entry["checkpoint"])
                later = [c for c in kept if c[0] == new[0] and c[1] > new[1]]
                if any(new[2] or not c[2] for c in later):
                    yield f"{where} saves {new} after {later}, and only increments may overtake"
                kept = [*(c for c in kept if c not in later), new, *later]
                chained |= new[2]
                if entry["checkpoint"].get("interim"):
                    uncounted.add(new)
                    if not (chained or interim.has_a_cause(history, entry)):
                        yield f"{where} calls {new} interim, with no increment or other cause"
            case "rewound":
                kept = [checkpoint for checkpoint in kept if checkpoint[1] <= entry["step"]]
                spares = {checkpoint for checkpoint in spares if checkpoint[1] <= entry["step"]}
                if entry.get("adopted"):  # `restore` has brought back what the run had retired.
                    adopted = entry["adopted"]["checkpoints"]
                    back = [x for x in adopted if voids.may_come_back(history, x, entry)]
                    uncounted |= {identity(each) for each in back if each.get("interim")}
                    back = set(map(identity, back)) - spares
                    kept = sorted({*kept, *back}, key=lambda each: (each[1], not each[2], each[0]))
            case "generation":
                loaded, began = identity(entry["checkpoint"]), entry["index"]
                later = kept[kept.index(loaded) + 1 :] if loaded in kept else kept
                if entry.get("revived") and loaded in spares:
                    kept = [*kept, loaded]
                if (loaded and loaded not in kept) or set(later) - unsound:
                    yield f"{where} resumes from {loaded}, but {kept[-3:]} were kept"
            case "steps" if loaded in damaged:
                fault = damaged[loaded]
                before = [c for c in history.calls("entries") if c["at"] < fault["at"]][-1]
                if began >= len(before["lines"]):
                    yield f"{where} builds on the damaged {fault['file']}"
            case "retired":
                gone = {identity(checkpoint) for checkpoint in entry["checkpoints"]}
                full = [checkpoint for checkpoint in kept if not checkpoint[2]]
                needed = set([c for c in full if c not in uncounted][-history.job["keep"] :])
                needed |= set(kept[kept.index(full[-1]) if full else 0 :])
                kept = [checkpoint for checkpoint in kept if checkpoint not in gone]
                spares |= gone
                lasting = {c for c in gone if c[1] % every == 0 or c[1] in pinned}
                needed |= {c for c in lasting if c[1] not in {each[1] for each in kept}}
                if entry.get("damage") and gone - unsound:
                    yield f"{where} calls the sound {gone} damaged"
                if wrong := {c for c in gone & needed - unsound if c[1] not in pruned}:
                    yield f"{where} retires {wrong}, which had to be kept"
    if history.of["until"]:
        due = pinned | set(range(every, history.of["until"][0]["step"] + 1, every))
        if missing := due - pruned - {each[1] for each in [*kept, *damaged]}:
            yield f"no checkpoint is kept of steps {sorted(missing)}"


def damage_is_named_and_nothing_else_is(history):
    """audit.md: the readers work while the run trains, and `verify` names all damage."""
    for call in history.of["call"]:
        named = any(f["file"].split("/")[1] in call["error"] for f in history.damaged.values())
        fine = call["code"] == 0 or (call["name"] == "verify" and call["code"] == 3 and named)
        fine |= amendments.rightly_refused(call) or restores.asks_for_recover(history, call)
        fine |= voids.names_only_wrong_increments(history, call)
        fine |= voids.rightly_unproven(history, call) or caches.names_a_frozen_shard(history, call)
        fine |= restores.is_an_outrun_backup(call)
        fine |= restores.found_an_amendment_without_its_step(history, call)
        fine |= restores.misses_what_outran_a_backup(history, call)
        fine |= (call["name"], call["code"]) == ("cut rewind", -9)
        fine |= (
            call["code"] == 75 and call["name"].startswith("live") and OVERTAKEN in call["error"]
        )
        if not fine and not (
            call["code"] == 75 and history.store_failed(call["began"], call["at"])
        ):
            yield f"`{call['name']}` at {call['at']:.1f} s: code {call['code']}, {call['error']}"
    for fault in history.damaged.values():
        file, calm = fault["file"].rpartition("/")[2], history.after(fault["at"], "calm")
        calls = [c for c in history.of["call"] if fault["at"] < c["began"] < c["at"] < calm]
        if not any(call["name"] == "verify" and file in call["error"] for call in calls):
            yield f"`verify` didn't name {fault['file']}"
        end = history.after(calm, "round")
        if not any(calm < line["at"] < end and file in line["text"] for line in history.of["line"]):
            yield f"no host named {fault['file']}"


def hosts_end_as_documented(history):
    """cluster.md: exit codes, clear refusals (README, promise 5), and no process left behind."""
    for end in history.of["exit"]:
        who, code = end["client"], end["code"]
        start, output = history.of["start"][who], history.output(who)
        hits = {(f["name"], f["part"]) for f in history.of["fault"] if f.get("client") == who}
        allowed = {"misfit": {2}, "finisher": {0}, "stopper": {0}}.get(start["role"], set())
        if any(f["client"] == who and f["how"] == "store errors" for f in history.faults("ill")):
            allowed.add(75)
        if hits & {("SIGKILL", "launcher"), ("SIGKILL", "host")} or end["at"] > history.over:
            allowed.add(-9)
        if hits & {("SIGKILL", "sb-agent"), ("SIGTERM", "launcher"), ("SIGINT", "launcher")}:
            allowed.add(75)
        if ("outdated", "host") in hits and re.search("Upgrade samebits|samebits protocol", output):
            allowed.add(2)
        if hits & {("restored over", "host"), ("notice", "host"), ("path", "host")}:
            allowed.add(75)
        if history.store_failed(end["at"], end["at"]):
            allowed.add(75)
        if voids.may_have_stopped(history, start["at"], end["at"]):
            allowed.add(4)
        if code not in allowed:
            yield f"{start['role']} {who} ended with {code} at {end['at']:.1f} s: {output[-300:]}"
        if code == 2 and start["field"] and start["field"] not in output:
            yield f"misfit {who} wasn't told of {start['field']}: {output[-300:]}"
        if "Traceback" in output:
            yield f"client {who} showed a traceback: {output[output.index('Traceback') :][:999]}"
        if end["left"]:
            yield f"client {who} left processes {end['left']} behind"
    for line in history.said:
        role = history.of["start"][line["client"]]["role"]
        if "raised" in line:
            hits = {f["name"] for f in history.of["fault"] if f.get("client") == line["client"]}
            # A host that was already leaving may be past the point where Ctrl-C is noticed.
            if line["raised"] != ("SIGINT" in hits) and (line["raised"] or "SIGTERM" not in hits):
                yield f"client {line['client']} got {hits or 'no signal'}, and said {line['text']}"
        if role == "misfit" and line["event"] == "Step":
            yield f"misfit {line['client']} trained"
        if role == "finisher" and line["event"] == "Outcome":
            until = history.of["until"][0]["step"]
            if (line["step"], line["saved"]) != (until, until):
                yield f"client {line['client']} was to stop at step {until}: {line['text']}"


def gentle_changes_lose_no_step(history):
    """cluster.md: joins, signals, refused or slow hosts and short pauses or cuts redo nothing."""
    statuses = [(call, parse(call["lines"][0])) for call in history.calls("status")]
    for turn in history.of["round"]:
        if turn["name"] in (
            "amend",
            "gentle",
            "trickle",
            "slow",
            "interrupt",
            "cross",
            "jam",
            "strangers",
            "end",
            "move rows",
            "reshape",
            "bad scratch",
            "blackout",
            "regroup",
            "leave_in_a_long_evaluation",
        ):
            known = [s for call, s in statuses if call["at"] < turn["at"]][-1]["generations"]
            end = history.after(turn["at"], "round")
            after = [s for call, s in statuses if call["at"] < end][-1]["generations"]
            for new in after:
                if new["redone"] and new["generation"] > known[-1]["generation"]:
                    yield f"generation {new['generation']} redid steps: {new['cause']}"


def a_stores_outage_is_waited_out(history):
    """protocol.md: if it fails every host, none ends."""
    for turn in (turn for turn in history.of["round"] if turn["name"] == "blackout"):
        for end in history.of["exit"]:
            if turn["at"] < end["at"] < history.after(turn["at"], "recovered"):
                yield f"client {end['client']} ended with {end['code']} in an outage"


def each_stage_lies_in_one_zone(history):
    """layout.md: if equal hosts of two zones start together. Even machines are in one of those."""
    regrouped = {event["generation"] for event in history.of["regrouped"]}
    for entry in (each for each in history.logged("generation") if each["number"] in regrouped):
        machines = [int(re.match(r"host(\d+)", host["name"])[1]) for host in entry["hosts"]]
        zones = [{machines[x] % 2 for x in stage["hosts"]} for stage in entry["layout"]["stages"]]
        if zones not in ([{0}, {1}], [{1}, {0}]):
            yield f"the stages of generation {entry['number']} are in the zones {zones}"


def training_goes_on(history):
    """protocol.md: once faults stop, all hosts train and save new steps, and can be stopped."""
    for stuck in history.of["stuck"]:
        yield f"gave up at {stuck['at']:.1f} s on waiting for {stuck['what']}"
    statuses = [(call["at"], parse(call["lines"][0])) for call in history.calls("status")]
    for calm in history.of["calm"]:
        end = history.after(calm["at"], "recovered")
        seen = [status for at, status in statuses if calm["at"] < at < end]
        if not seen or max(s["saved"] or 0 for s in seen) <= min(s["step"] for s in seen):
            yield f"no new step was saved in the calm at {calm['at']:.1f} s"
    if [len(history.last("log"))] != [until["step"] for until in history.of["until"]]:
        yield "the run didn't reach its last step"


def the_store_holds_what_the_log_says(history):
    """formats.md: no save lacks a shard, and at the end just the unretired ones have files.

    So has one that was retired as damaged, and all that those are built on. Each void has one note.
    """
    saved = set(map(folder, voids.all_saves(history)))
    retired = set()
    for entry in history.entries:
        if entry["type"] == "retired" and not entry.get("damage"):
            retired |= set(map(folder, entry["checkpoints"]))
        if entry.get("revived"):
            retired.discard(folder(entry["checkpoint"]))
        if adopted := entry.get("adopted"):  # They stay only for the increments on them.
            retired |= set(map(folder, adopted["needed"]))
    for fault in history.faults("forget"):
        if fault["file"].split("/")[1] in saved:
            yield f"a save was committed without {fault['file']}"
    voided = {
        folder(save["checkpoint"])
        for rewind in history.logged("rewound")
        for save in history.logged("saved")
        if save["index"] < rewind["index"] and save["checkpoint"]["step"] > rewind["step"]
    }
    for _, fault in voids.faults(history):
        gone = [each for each in fault["checkpoints"] if each not in fault["set_aside"]]
        names = {folder({"step": s, "generation": g}) for s, g in gone}
        retired |= names | {f"{name}-sums" for name in names}
    chains = parts(history)
    readable = [each for each in voids.all_saves(history) if folder(each) not in retired]
    bases = [each for each in readable if members.is_first_base(each)]
    readable, retired = [x for x in readable if x not in bases], retired | set(map(folder, bases))
    retired -= {folder(part) for each in readable for part in chains[identity(each)]}
    retired |= voided & {each["folder"] for each in history.of["deleted"]}  # by the user
    planted = {fault["file"].partition("/")[2] for fault in history.damaged.values()}
    upgraded = max((event["generation"] for event in history.of["upgraded"]), default=0)
    # Release 0.4.0 wrote no such file.
    planted |= {f"{name}/run.json" for name in saved if int(name.split("-")[3]) <= upgraded}
    for left in history.of["left"]:
        kept = saved - retired
        extra = [file for file in left["files"] if file.partition("/")[0] not in kept]
        if history.job["name"] == "lora":
            extra = [file for file in extra if not caches.FROZEN_SHARD.fullmatch(file)]
        for _, fault in voids.faults(history):
            start = f".voids/{fault['generation']:06}-{fault['step']:09}-"
            if note := next((file for file in extra if file.startswith(start)), None):
                extra.remove(note)
            else:
                yield f"the void at step {fault['step']} has no note"
        if extra:
            yield f"{extra} outlasted the job"
        for name in sorted(kept):
            shards, manifest = left["shards"].get(name), f"{name}/manifest.json"
            due = {manifest, f"{name}/run.json", *(shards or [])}
            if missing := due - set(left["files"]) - planted:
                yield f"{sorted(missing)} went without being retired"
            elif not shards and manifest not in planted:
                yield f"{manifest} names no shard"


def compute_times_are_the_hosts(history):
    """formats.md, layout.md: a step has a time for each host, above zero if it had leaves.

    A trace says who had leaves. Without one, a replica still works as a whole. And until shares can
    follow the hosts' paces, none has more than its even share, rounded up. That is in the first
    step of hosts that are all new: others remember their paces. Integer sums have no shares.
    """
    generations = {entry["number"]: entry for entry in history.logged("generation")}
    train = tomllib.loads(history.job["config"])["train"]
    traces = {(row["generation"], row["step"], row["host"]): row for row in history.traces}
    fresh, names, integer = set(), set(), train.get("gradients") == "integer"
    for number, generation in generations.items():
        if names.isdisjoint(own := {host["name"] for host in generation["hosts"]}):
            fresh.add(number)
        names |= own
    for entry in history.logged("steps"):
        if "fleet" in (generation := generations[entry["generation"]]):
            continue  # Its hosts change, so `members.py` checks them.
        hosts, tp = generation["layout"]["ranks"], generation["layout"]["tp"]
        homes = [host for host, ranks in enumerate(hosts) for _ in range(ranks)]
        replicas = [set(homes[first : first + tp]) for first in range(0, len(homes), tp)]
        began = (key(generation["checkpoint"]) or (0, 0))[1]
        for record in entry["records"]:
            step, times = record["step"], record["compute"]
            batch = amendments.batch_of(history, step)
            timed = {host for host, seconds in enumerate(times) if seconds}
            working = [replica for replica in replicas if replica <= timed]
            even = entry["generation"] in fresh and step == began + 1
            even &= not integer
            # Only a last try has times. A late step's passes may precede its trace.
            retried = any(name.startswith("retried/") for name in record.get("metrics", ()))
            twice = retried or (integer and step <= 1 + train.get("delay", 0))
            traced = not (train.get("delay") and step > began + 1)
            share = math.ceil(batch / len(replicas)) if even else batch
            passes = {}
            for host, ranks in enumerate(hosts):
                row = traces.get((entry["generation"], step, host))
                if traced and row and row["ranks"] == ranks:
                    passes[host] = row["forward"]
            for host, has_rows in passes.items():
                if has_rows != (host in timed) and not (twice and has_rows):
                    yield f"step {step} has the compute times {times}, against host {host}'s trace"
            if (
                len(times) != len(hosts)
                or not all(0 <= seconds < math.inf for seconds in times)
                or timed != set().union(*working)
                or len(working) * share < batch
            ):
                yield f"step {record['step']} has the compute times {times} on ranks {hosts}, {tp=}"


def a_bad_host_is_named_and_no_other(history):
    """cluster.md: `status` says that it is left out. One that lost the store may end instead."""
    ends = {end["client"]: end["at"] for end in history.of["exit"]}
    for fault in history.faults("ill"):
        began, end = fault["at"], history.after(fault["at"], "contained")
        pages = [c["lines"] for c in history.calls("status page") if began < c["at"] < end]
        rows = "\n".join(line for page in pages for line in page).partition("left out")[2]
        named = re.search(rf"-{fault['agent']}-\w+, until ", rows)
        if not named and not (fault["how"] == "store errors" and ends[fault["client"]] < end):
            yield f"`status` didn't name client {fault['client']}, which {fault['how']}"
        if fault["how"] != "hangs":  # A hang is found by leaving sound hosts out too.
            known = set()
            for call in history.calls("status"):
                outs = filter(None, [parse(call["lines"][0])["current"]])
                names = {out["name"] for each in outs for out in each["quarantined"]}
                if call["at"] < began:
                    known = names
                elif call["at"] < end and (
                    others := [n for n in names - known if f"-{fault['agent']}-" not in n]
                ):
                    yield f"the sound {others} were left out for a host that {fault['how']}"
                    break


def a_copy_is_a_run_of_its_own(history):
    """cluster.md: `train` takes a copy of a live run to its own end, and it is sound."""
    for copy in history.of["copied"]:
        logs = [call for call in history.calls("copy's log") if call["at"] > copy["at"]]
        if not logs or len(logs[0]["lines"]) != copy["until"]:
            yield f"the copy made at {copy['at']:.1f} s didn't end at step {copy['until']}"


def held_copies_leave_nothing_behind(history):
    """protocol.md: their files have no name, and the disk gets its space back after any death."""
    for disk in history.of["scratch"]:
        if disk["files"] or disk["taken"]:
            yield f"{disk['files']} and {disk['taken']} bytes were left on a scratch disk"
    if history.of["scratch"] and not any(disk["held"] for disk in history.of["scratch"]):
        yield "no copy was held on a scratch disk"


def each_round_did_its_work(history):
    """No promise, but a round that missed its aim would pass without having tested any."""
    crowded = crowded_steps(history)
    statuses = [(call["at"], parse(call["lines"][0])) for call in history.calls("status")]
    for turn in history.of["round"]:
        began, end = turn["at"], history.after(turn["at"], "round")
        if turn["name"] == "forget" and history.job["store"] == "bucket":
            lost = [
                fault["file"] for fault in history.faults("forget") if began < fault["at"] < end
            ]
            if not lost:
                yield f"no shard was forgotten at {began:.1f} s"
            for file in lost:
                if not a_full_save_made_up_for(history, file, end):
                    yield from a_lost_shard_starts_a_generation(history, file, end)
        struck = any(began < trap["at"] < end for trap in history.of["sprung"])
        if turn["name"] in ("snipe", "step 1", "amend_in_a_save") and not struck:
            yield f"no host was struck at its moment in the round at {began:.1f} s"
        if turn["name"] == "cross":
            after = [status for at, status in statuses if at < end][-1]["generations"][-1]
            if after["generation"] not in {generation["number"] for generation, _ in crowded}:
                yield f"the round at {began:.1f} s didn't end with ranks on {MANY} hosts or more"
    if any("Error in sitecustomize" in line["text"] for line in history.of["line"]):
        yield "a fault or a condition could not be planted"
    for reached in history.of["reached"]:
        for condition, mechanism in AIMS.items():
            if condition in reached["conditions"] and mechanism not in caches.reached(history):
                yield f"no host used {mechanism}"
    for fault in history.faults("local files"):
        if fault.get("files") == 0:
            yield f"no local file was damaged at {fault['at']:.1f} s"
    for call in history.calls("cut rewind"):
        yield f"the rewind at {call['at']:.1f} s wasn't cut short"
    if not any(hosts > 1 and replicas > 1 for hosts, replicas, _ in layouts(history)):
        yield "no step ran on several hosts with several replicas"
    if history.job["name"] == "uneven" and not ended_with_moved_rows(history):
        yield "no generation ended after rows had moved"
    has_stages = history.job["name"] in ("staged", "experts") and not history.job.get("fleet")
    if has_stages and not staged(history):
        yield "no step ran in stages"
    if history.job["name"] == "recipes":
        for mechanism in ("held", "muon"):
            if not any(row[mechanism] for row in history.traces):
                yield f"no trace shows a {mechanism!r} message"
    if history.job["name"] == "crowd":
        if not any(sum(map(bool, record["compute"])) >= MANY for _, record in crowded):
            yield f"no step was computed by {MANY} hosts or more"
        if missing := {1, 2} - {generation["layout"]["tp"] for generation, _ in crowded}:
            yield f"no step ran on {MANY} hosts or more at TP {sorted(missing)}"


def a_full_save_made_up_for(history, file, deadline):
    """protocol.md: hosts are told of an increment's lost shard, and a full save comes next."""
    _, step, _, generation, *is_increment = file.split("/")[1].split("-")
    saves = history.logged("saved")
    later = (e for e in saves if key(e["checkpoint"]) >= (int(generation), int(step)))
    if not (is_increment and (entry := next(later, None))) or "base" in entry["checkpoint"]:
        return False
    was_named = any(line["at"] < deadline and file in line["text"] for line in history.of["line"])
    is_in_time = history.ledger.not_after(entry["index"]) < deadline
    return was_named and is_in_time and entry["checkpoint"]["generation"] == int(generation)


def a_lost_shard_starts_a_generation(history, file, deadline):
    """protocol.md: the next generation begins for that reason, and before the next round's faults.

    A later save of the old one may end the calm, so the round's last `status` can be too early.
    """
    number = int(file.split("/")[1].split("-")[3]) + 1
    causes = {entry["number"]: entry["cause"] for entry in history.logged("generation")}
    seen = [e["generation"] for e in history.said if e["event"] == "Started" and e["at"] < deadline]
    for call in history.calls("status"):
        if call["at"] < deadline:
            seen += [each["generation"] for each in parse(call["lines"][0])["generations"]]
    if number not in causes:
        yield f"no generation began after the loss of {file}"
    elif file not in causes[number]:
        yield f"generation {number} didn't begin for the loss of {file}: {causes[number]}"
    elif number not in seen:
        yield f"generation {number} wasn't shown in the round that lost {file}"


def layouts(history):
    """The hosts, replicas and TP degree of each generation that logged a step."""
    trained = {entry["generation"] for entry in history.logged("steps")}
    used = [e["layout"] for e in history.logged("generation") if e["number"] in trained]
    return {(sum(map(bool, x["ranks"])), sum(x["ranks"]) // x["tp"], x["tp"]) for x in used}


def staged(history):
    """For each generation that logged a step in stages, the ranks of each stage's hosts."""
    trained = {entry["generation"] for entry in history.logged("steps")}
    used = [e["layout"] for e in history.logged("generation") if e["number"] in trained]
    return [
        [[layout["ranks"][host] for host in stage["hosts"]] for stage in layout["stages"]]
        for layout in used
        if layout["stages"]
    ]


def ended_with_moved_rows(history):
    """The generations whose rows moved, and had not gone back to even shares by their last step."""
    layouts_of = {entry["number"]: entry["layout"] for entry in history.logged("generation")}
    splits = defaultdict(list)
    fleets = members.fleets(history)
    for entry in (each for each in history.logged("steps") if each["generation"] not in fleets):
        splits[entry["generation"]] += [record.get("rows", []) for record in entry["records"]]
    return {
        generation
        for generation, rows in splits.items()
        if any(each != rows[-1] and sum(each) == sum(rows[-1]) for each in rows)
        and is_uneven(rows[-1], layouts_of[generation])
    }


def is_uneven(rows, layout):
    """Whether some host has more rows than its replicas' even share, rounded up."""
    replicas = sum(layout["ranks"]) // layout["tp"]
    return any(
        own > math.ceil(sum(rows) * math.ceil(ranks / layout["tp"]) / replicas)
        for own, ranks in zip(rows, layout["ranks"], strict=True)
    )


def crowded_steps(history):
    """Each record of a generation with ranks on many hosts, after that generation's entry."""
    crowds = {
        entry["number"]: entry
        for entry in history.logged("generation")
        if sum(map(bool, entry["layout"]["ranks"])) >= MANY
    }
    return [
        (crowds[entry["generation"]], record)
        for entry in history.logged("steps")
        if entry["generation"] in crowds
        for record in entry["records"]
    ]


PROMISES = [
    every_step_equals_the_reference,
    only_what_is_committed_is_shown,
    nothing_shown_is_lost,
    there_is_one_history,
    resumes_use_the_last_sound_checkpoint,
    damage_is_named_and_nothing_else_is,
    hosts_end_as_documented,
    gentle_changes_lose_no_step,
    training_goes_on,
    the_store_holds_what_the_log_says,
    compute_times_are_the_hosts,
    each_round_did_its_work,
    a_bad_host_is_named_and_no_other,
    a_copy_is_a_run_of_its_own,
    held_copies_leave_nothing_behind,
    *voids.PROMISES,
    *amendments.PROMISES,
    *restores.PROMISES,
    *caches.PROMISES,
    *fed_rows.PROMISES,
    *members.PROMISES,
    a_stores_outage_is_waited_out,
    each_stage_lies_in_one_zone,
    voids.no_wrong_step_passes_after_evidence,
]


def broken_promises(record):
    history = History(record)
    return [f"{promise.__name__}: {text}" for promise in PROMISES for text in promise(history)]


def summary(record):
    history = History(record)
    faults = Counter(
        " ".join(filter(None, (f["name"], f.get("part"), f.get("how"))))
        for f in history.of["fault"]
    )
    waits = [history.after(calm["at"], "recovered") - calm["at"] for calm in history.of["calm"]]
    steps = {
        name: len({(row["generation"], row["step"]) for row in history.traces if row[name]})
        for name in MECHANISMS
    }
    sprung = Counter(trap["moment"] for trap in history.of["sprung"])
    amended = len(amendments.in_force(history))
    ended = len(ended_with_moved_rows(history))
    found = Counter(voids.kind_of(fault) for _, fault in voids.faults(history))
    wrong = sum(
        r["digest"] != history.reference.get(step, {}).get("digest")
        for step, rs in history.ledger.voided.items()
        for r, _ in rs
    )
    silences = ", ".join(
        f"{history.after(fault['at'], 'leader replaced') - fault['at']:.0f} s ({fault['how']})"
        for fault in history.faults("silent leader")
    )
    terms = {
        (host["name"], host["terms"]): round(host["seconds"])
        for entry in reversed(history.logged("generation"))
        for host in entry.get("quarantined", ())
    }
    stages = staged(history)
    unequal = sum(len({ranks for stage in each for ranks in stage}) > 1 for each in stages)
    traces = f"\nTraced steps: {steps}. {ended} generations ended after rows had moved."
    return (
        f"Seed {history.job['seed']}, {history.job['store']}, {history.job['name']}: "
        f"{faults.total()} faults, {len(history.of['start'])} clients, "
        f"{len(history.logged('generation'))} generations in {len(layouts(history))} layouts, "
        f"{len(history.reference)} steps, "
        f"{sum(line['event'] == 'Step' for line in history.said)} deliveries, "
        f"{len(history.of['call'])} calls. The longest calm took {max(waits, default=0):.1f} s.\n"
        + ", ".join(f"{name}: {count}" for name, count in sorted(faults.items()))
        + f"\nVoids: {dict(found)}, with {wrong} wrong steps." * bool(found)
        + f"\nStruck in: {dict(sprung)}. Amendments in force: {amended}." * bool(sprung or amended)
        + f"\nIn stages: {len(stages)} generations, {unequal} of unequal hosts." * bool(stages)
        + f"\nFrom a silent leader to a new saved step: {silences}." * bool(silences)
        + f"\nSeconds of each quarantine: {sorted(terms.values())}." * bool(terms)
        + traces * bool(history.traces)
        + caches.summary(history)
        + members.summary(history)
    )
