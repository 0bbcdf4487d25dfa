"""The promises of docs/guides/silent-faults.md, as pure tests of a record."""

import json
import math
import re
from functools import cache

from tests.promises import members

REMEMBERED = 1000  # steps, for which a host that has left answers for its work
JUDGES = 3
OWED = 20  # right steps, which end a doubt about a machine
BITS = ("digest", "loss", "grad_norm")


class Ledger:
    """What the log held after each entry, worked out from the entries alone.

    A record is `tainted` if the bad machine could have touched it: it was in that generation while
    it was faulty, or the generation began from such a step's checkpoint.
    """

    def __init__(self, history):
        self.spells = [
            (fault["at"], history.after(fault["at"], "repaired"))
            for fault in history.faults("wrong")
        ]
        self.hostname = next((fault["hostname"] for fault in history.faults("wrong")), None)
        # No entry is older than the start of a reading that lacks it, or newer than its first one.
        self._readings = [(c["began"], c["at"], len(c["lines"])) for c in history.calls("entries")]
        places = {entry["hash"]: entry["index"] for entry in history.entries}
        for call in history.calls("status"):
            if (head := json.loads(call["lines"][0])["head"]) in places:
                self._readings.append((call["began"], call["at"], places[head] + 1))
        self.not_before, self.not_after = cache(self._not_before), cache(self._not_after)
        self.heads, self.voided = {}, {}  # by hash; by step, each record with the void's index
        steps, saves, wrong, exposed = [], [], [], False
        for entry in history.entries:
            match entry["type"]:
                case "generation":
                    began = (entry["checkpoint"] or {"step": 0})["step"]
                    exposed = self.hostname in [host.get("hostname") for host in entry["hosts"]]
                    inherited = bool(wrong) and wrong[0] <= began
                    saves += [entry["checkpoint"]] * bool(entry.get("revived"))
                case "members":
                    exposed = self.hostname in [host.get("hostname") for host in entry["hosts"]]
                case "steps":
                    tainted = inherited or (exposed and self.in_a_spell(entry["index"]))
                    tainted |= history.is_fed  # A rewound step gets other rewards.
                    for record in entry["records"]:
                        true = history.reference.get(record["step"], {})
                        true = record if history.is_fed else true
                        if record["step"] > len(steps):
                            steps.append([])
                            wrong += [record["step"]] * (record["digest"] != true.get("digest"))
                        steps[record["step"] - 1] += [record] * tainted
                case "saved" if not members.is_first_base(entry["checkpoint"]):
                    saves.append(entry["checkpoint"])
                case "retired":
                    saves = [each for each in saves if each not in entry["checkpoints"]]
                case "rewound":
                    for records in steps[entry["step"] :]:
                        for record in records:
                            self.voided.setdefault(record["step"], []).append((record, entry))
                    del steps[entry["step"] :]
                    saves = [each for each in saves if each["step"] <= entry["step"]]
                    wrong = [step for step in wrong if step <= entry["step"]]
                    if entry.get("adopted"):  # `restore` has brought back what was retired.
                        back = (x for x in entry["adopted"]["checkpoints"] if x not in saves)
                        saves += [each for each in back if may_come_back(history, each, entry)]
            first = wrong[0] if wrong else None
            self.heads[entry["hash"]] = {"step": len(steps), "saves": [*saves], "wrong": first}

    def _not_before(self, index):
        return max((began for began, _, count in self._readings if count <= index), default=0)

    def _not_after(self, index):
        return min((at for _, at, count in self._readings if count > index), default=math.inf)

    def in_a_spell(self, index):
        return any(
            began <= self.not_after(index) and self.not_before(index) <= ended
            for began, ended in self.spells
        )

    def excuses(self, row, began=0):
        """Whether `row` is of a tainted step that was voided, but not before its reader `began`."""
        return any(
            record["digest"].startswith(row["digest"])
            and ("grad_norm" not in row or all(record[name] == row[name] for name in BITS))
            and began <= self.not_after(void["index"])
            for record, void in self.voided.get(row["step"], ())
        )


def faults(history):
    return [(entry, entry["fault"]) for entry in history.logged("rewound") if entry.get("fault")]


def kind_of(fault):
    if not fault["hosts"]:
        return "a redone step"
    return "named" if fault["hosts"][0]["confirmed"] else "in doubt"


def may_have_stopped(history, began, ended):
    """Whether, in that time, the log ended the job with code 4 for a planted fault."""
    stops = [entry for entry in history.logged("ended") if entry["exit_code"] == 4]
    stops += [entry for entry, fault in faults(history) if fault["stops"]]
    ledger = history.ledger
    return any(
        ledger.in_a_spell(index)
        and ledger.not_before(index) <= ended
        and began <= ledger.not_after(index)
        for index in (entry["index"] for entry in stops)
    )


def all_saves(history):
    """Every checkpoint that was saved, and the copies that `restore` made under new names."""
    saved = [entry["checkpoint"] for entry in history.logged("saved")]
    for adopted in filter(None, (entry.get("adopted") for entry in history.logged("rewound"))):
        states = {(each["step"], each["digest"]) for each in saved}
        new = [each for each in adopted["checkpoints"] + adopted["needed"] if each not in saved]
        saved += [each for each in new if (each["step"], each["digest"]) in states]
    return saved


def may_come_back(history, checkpoint, restore):
    """Whether its state was saved before that entry, and not voided since for a wrong result."""
    saved = set()
    for entry in history.entries[: restore["index"]]:
        if entry["type"] == "saved":
            saved.add((entry["checkpoint"]["step"], entry["checkpoint"]["digest"]))
        elif entry["type"] == "rewound" and entry.get("fault"):
            saved = {each for each in saved if each[0] <= entry["step"]}
    return (checkpoint["step"], checkpoint["digest"]) in saved


def wrong_increments(history):
    """Those with a wrong step. If its update was wrong, going forward can't reach their digest."""
    saves = [e for e in history.logged("saved") if "base" in e["checkpoint"]]
    wrong = [(e["checkpoint"], history.ledger.heads[e["hash"]]["wrong"]) for e in saves]
    return [each for each, first in wrong if first and first <= each["step"]]


def names_only_wrong_increments(history, call):
    if call["code"] != 3:
        return False
    names = [
        "step-{step:09}-gen-{generation:06}-sums".format(**c) for c in wrong_increments(history)
    ]
    problems = re.sub(r"^samebits: Found \S+ problems? in .*:\n", "", call["error"]).splitlines()
    return bool(problems) and all(any(name in line for name in names) for line in problems)


def rechecks(history):
    """The first step of each generation that is a recheck."""
    causes = {entry["number"]: entry["cause"] for entry in history.logged("generation")}
    found = {n: re.match(r"to recheck steps? (\d+)", cause) for n, cause in causes.items()}
    return {number: int(match[1]) for number, match in found.items() if match}


def _is_evidence(entry):
    return entry.get("fault") or entry.get("disputed") or entry.get("failed")


def _may_have_met_an_intent(history, call):
    """Whether the log may have ended just before a rewind or evidence, or one was under way."""
    ledger = history.ledger
    slots = [e["index"] for e in history.entries if e["type"] == "rewound" or _is_evidence(e)]
    times = [(ledger.not_before(index - 1), ledger.not_after(index)) for index in slots]
    times += [(f["at"], history.after(f["at"], "recovered")) for f in history.faults("rewind")]
    return any(first <= call["at"] and call["began"] <= last for first, last in times)


def a_rewind_that_was_cut_short_is_finished(history):
    """backups.md: the next start logs it, and until then no `verify` passes its steps."""
    for fault in (fault for fault in history.faults("rewind") if fault.get("entries")):
        entry, *_ = *history.entries[fault["entries"] :], {"type": None}
        if entry["type"] != "rewound" or entry["step"] > fault["step"]:
            yield f"the rewind that was cut short at {fault['at']:.1f} s was forgotten"
        calls = [call for call in history.of["call"] if call["began"] > fault["at"]]
        cut = next(call["at"] for call in calls if call["name"] == "cut rewind")
        for call in history.calls("verify") if fault["how"] == "cut before" else ():
            if cut < call["began"] and call["at"] < history.after(cut, "calm"):
                yield f"`verify` at {call['at']:.1f} s passed steps that a rewind had given up"


def _new_doubts(entry, dispute, agreements):
    """Each has the result whose confirmation would end it, and the steps that its hostnames owe.

    `dispute` is the last since a committed step.
    """
    hosts = (entry.get("fault") or {}).get("hosts", ())
    yield None, {host["hostname"]: math.inf for host in hosts if not host["confirmed"]}
    if entry.get("disputed"):
        yield _result(dispute), dict.fromkeys(dispute.get("doubted", ()), OWED)
    is_given_up = entry["type"] == "rewound" and entry["step"] < dispute.get("step", 0)
    if is_given_up or _confirms(entry):
        yield None, dict.fromkeys(dispute.get("authors", ()), OWED)
    for agreed in agreements if _confirms(entry) else ():
        if agreed["first"] <= dispute["step"] <= max(agreed["last"], agreed.get("compared", 0)):
            yield None, dict.fromkeys(agreed.get("machines", ()), OWED)


def _result(dispute):
    return dispute["step"], dispute.get("difference")


def _confirms(entry):
    return bool((entry.get("disputed") or {}).get("confirmed"))


def _settled_at(entries, index, doubted):
    """Where each of the `doubted` has sat out of a recheck that agreed with that entry's steps.

    Or else where training went on, before which that had to happen.
    """
    commit, left, jury = entries[index], set(doubted), ()
    for at, entry in enumerate(entries[index:], index):
        agreed, jury = entry.get("agreed"), entry.get("workers", jury)
        if agreed and agreed["first"] <= commit["records"][-1]["step"] <= agreed["last"]:
            left &= set(jury)
        if not left or (entry["type"] == "steps" and entry["generation"] > commit["generation"]):
            return at
    return math.inf


def spans_of_work_in_doubt(entries):
    """From each entry with steps of a machine in doubt to the one that settles them.

    A doubt ends once its machines have trained as many new steps as they owed, or for the others
    at a bar of one, or for a jury when its result is confirmed. A readmit ends one that a spot
    check cast. It turns any other into a probation, as does the bar of a machine that erred alone.
    """
    doubts, dispute, workers, last = [], {}, (), 0
    probation, erred_alone, agreements = {}, set(), []
    for index, entry in enumerate(entries):
        dispute = {} if entry["type"] == "steps" else entry.get("disputed") or dispute
        agreements += filter(None, [entry.get("agreed")])
        doubts += _new_doubts(entry, dispute, agreements)
        if _confirms(entry):
            doubts = [(result, owed) for result, owed in doubts if result != _result(dispute)]
        if entry["type"] in ("steps", "rewound"):  # The dispute is over.
            doubts = [(None, owed) for _, owed in doubts]
        hosts = (entry.get("fault") or {}).get("hosts", ())
        barred = {host["hostname"] for host in hosts if host["confirmed"]}
        readmitted = set(entry.get("readmitted", ()))
        if len(dispute.get("doubted", ())) == 1:
            erred_alone.update(dispute["doubted"])
        debts = [owed for _, owed in doubts]
        of_redos = {n for owed in (*debts, probation) for n in owed if 0 < owed[n] < math.inf}
        renewed = readmitted | (barred & erred_alone.union(probation))
        probation = {n: x for n, x in probation.items() if x > 0}
        probation |= dict.fromkeys(renewed & of_redos, OWED)
        doubts = [
            (result, {n: x for n, x in owed.items() if x > 0 and n not in readmitted})
            for result, owed in doubts
        ]
        doubts = [(result, owed) for result, owed in doubts if owed and barred.isdisjoint(owed)]
        debts = [owed for _, owed in doubts]
        workers = entry.get("workers", workers)
        last = entry["step"] if entry["type"] == "rewound" else last
        if entry["type"] != "steps":
            continue
        new = sum(each["step"] > last and not each.get("skipped") for each in entry["records"])
        last = max(last, entry["records"][-1]["step"])
        if doubted := [name for owed in (*debts, probation) for name in workers if name in owed]:
            yield index, _settled_at(entries, index, doubted)
        for owed in (*debts, probation):
            for name in owed.keys() & set(workers):
                owed[name] -= new
                if owed[name] == math.inf and (entry.get("passed") or {}).get("cleared"):
                    owed[name] = 0  # Sweeps end the doubt that a spot check cast.


def rightly_unproven(history, call):
    """Whether it was refused so between evidence of a wrong result and the next committed step,
    or while a machine in doubt had trained steps that awaited their recheck."""
    if call["code"] in (2, 75) and "cut short" in call["error"]:
        return _may_have_met_an_intent(history, call)
    if call["code"] != 2 or "unproven" not in call["error"]:
        return False
    if "had a part in a wrong result" in call["error"]:
        spans = spans_of_work_in_doubt(history.entries)
        times = [(history.ledger.not_before(a), history.ledger.not_after(b)) for a, b in spans]
        return any(first <= call["at"] and call["began"] <= last for first, last in times)
    ledger, steps = history.ledger, [entry["index"] for entry in history.logged("steps")]
    evidence = [e["index"] for e in history.entries if _is_evidence(e)]
    return any(
        ledger.not_before(index) <= call["at"]
        and call["began"] <= ledger.not_after(next((n for n in steps if n > index), math.inf))
        for index in evidence
    )


def no_wrong_step_passes_after_evidence(history):
    """silent-faults.md: `verify` passes no log that has evidence of a fault after a wrong step."""
    refuted, is_refuted = {}, False
    for entry in history.entries:
        wrong = history.ledger.heads[entry["hash"]]["wrong"]
        if is_refuted := bool(wrong and (is_refuted or _is_evidence(entry))):
            refuted[entry["hash"]] = wrong
    for call in history.calls("verify"):
        (head,) = (line.split()[1] for line in call["lines"] if line.startswith("head "))
        if head in refuted:
            yield f"`verify` at {call['at']:.1f} s passed the wrong step {refuted[head]}"


def nothing_is_built_on_a_barred_hosts_error(history):
    """protocol.md, rule 2: no step and no fork. And a recheck commits no step."""
    ledger, barred, unproven, checking = history.ledger, False, set(), rechecks(history)
    for entry in history.entries:
        hosts = (entry.get("fault") or {}).get("hosts", ())
        wrong = ledger.heads[entry["hash"]]["wrong"]
        barred = bool(wrong) and (barred or any(host["confirmed"] for host in hosts))
        unproven |= {entry["hash"]} if barred else set()
        if entry["type"] == "steps" and barred:
            yield f"entry {entry['index']} builds on the wrong step {wrong} of a barred host"
        if entry["type"] == "steps" and entry["generation"] in checking:
            yield f"entry {entry['index']} commits steps in a recheck"
    for call in history.calls("fork's log"):
        start = json.loads(call["lines"][0])["entry"]
        head, origin = start["parent"]["head"], start["origin"]
        if head in unproven and origin["step"] >= ledger.heads[head]["wrong"]:
            yield f"the fork at {call['at']:.1f} s began from a barred host's wrong weights"


def the_wrong_host_is_named_and_no_other(history):
    """No void without a planted fault. With one, that machine alone is barred, and is shown so."""
    ledger = history.ledger
    for entry, fault in faults(history):
        where, names = f"entry {entry['index']}", {host["hostname"] for host in fault["hosts"]}
        if not ledger.in_a_spell(entry["index"]):
            yield f"{where} voids steps, though no host computes wrongly: {entry['reason']}"
        elif names and ledger.hostname not in names:
            yield f"{where} suspects only the sound {sorted(names)}"
        elif any(host["confirmed"] for host in fault["hosts"]) and names != {ledger.hostname}:
            yield f"{where} bars the sound {sorted(names - {ledger.hostname})}"
    for began, ended in ledger.spells:
        pages = [c["lines"] for c in history.calls("status page") if began < c["at"] < ended]
        if not any(f"{ledger.hostname}, left out" in line for page in pages for line in page):
            yield f"`status` didn't name the machine that went wrong at {began:.1f} s"


def a_barred_host_stays_out(history):
    """It neither trains nor leads until `readmit`. After code 4, two hosts are too few."""
    barred, doubted = set(), set()
    for entry in history.entries:
        if hosts := (entry.get("fault") or {}).get("hosts"):
            names = {host["hostname"] for host in hosts}
            barred, doubted = (barred | names, set()) if hosts[0]["confirmed"] else (barred, names)
        if (entry.get("passed") or {}).get("cleared"):
            doubted = set()
        barred -= set(entry.get("readmitted", ()))
        if entry["type"] == "generation":
            names = [host.get("hostname") for host in entry["hosts"]]
            if back := barred & {*names, entry["leader"].rsplit("-", 2)[0]}:
                yield f"the barred {sorted(back)} took part in generation {entry['number']}"
            if doubted & set(names) and len(names) < JUDGES:
                yield f"generation {entry['number']} has a host in doubt, and no third to judge"
        named = {host.get("hostname") for host in entry.get("hosts", ())}
        if entry["type"] == "members" and barred & named:
            yield f"the barred {sorted(barred & named)} joined in entry {entry['index']}"


def a_void_leaves_no_wrong_step(history):
    """A void that names the machine takes all its errors, unless it had been away for too long."""
    ledger, own, cleared, forgotten = history.ledger, 0, 0, False
    present = False
    for entry in history.entries:
        wrong = ledger.heads[entry["hash"]]["wrong"]
        if entry["type"] in ("generation", "members"):
            present = ledger.hostname in [host.get("hostname") for host in entry["hosts"]]
            if present and (not own or cleared - own > REMEMBERED):  # It is as good as new.
                began = entry.get("checkpoint", ledger.heads[entry["hash"]]) or {"step": 0}
                own = max(cleared, began["step"])
        if step := (entry.get("passed") or {}).get("cleared"):
            cleared, own = step, step if present else own
        if entry["type"] == "rewound":
            cleared, own = min(cleared, entry["step"]), min(own, entry["step"])
        forgotten = bool(wrong) and (forgotten or (0 < own < wrong and cleared - own > REMEMBERED))
        if wrong and (entry.get("fault") or {}).get("hosts") and not forgotten:
            yield f"the wrong step {wrong} outlasted the void in entry {entry['index']}"


def readers_tell_the_truth(history):
    """`status` and `fork` use nothing that was voided, and the report clears no first error."""
    ledger = history.ledger
    for call in history.calls("status"):
        status = json.loads(call["lines"][0])
        if not (head := ledger.heads.get(status["head"])):
            continue  # MinIO may forget an entry that a reader has seen.
        shown = status["step"], set(status["checkpoints"])
        if shown != (due := (head["step"], {each["step"] for each in head["saves"]})):
            yield f"`status` at {call['at']:.1f} s has the step and checkpoints {shown}, not {due}"
    for report in history.of["report"]:
        wrong = ledger.heads[report["head"]]["wrong"]
        if wrong and not any(s["first"] <= wrong <= s["last"] for s in report["not_cleared"]):
            yield f"the report at {report['at']:.1f} s calls the wrong step {wrong} cleared"
    for call in history.calls("fork's log"):
        start = json.loads(call["lines"][0])["entry"]
        saves = ledger.heads[start["parent"]["head"]]["saves"]
        if start["origin"]["digest"] not in {each["digest"] for each in saves}:
            yield f"the fork at {call['at']:.1f} s began from a checkpoint that its parent lacked"


def a_cleared_checkpoint_is_kept(history):
    """formats.md: the last full one that spot checks have cleared is there to go back to."""
    cleared, saves = 0, []
    for entry in history.entries:
        cleared = max(cleared, (entry.get("passed") or {}).get("cleared") or 0)
        if entry["type"] == "rewound":
            cleared = min(cleared, entry["step"])
        if entry["type"] == "retired" and not entry.get("damage"):
            due = max((step for step in full_steps(saves) if step <= cleared), default=None)
            left = full_steps(history.ledger.heads[entry["hash"]]["saves"])
            if due and due not in left:
                yield f"entry {entry['index']} retires step {due}, the last cleared checkpoint"
        saves = history.ledger.heads[entry["hash"]]["saves"]


def full_steps(checkpoints):
    return {each["step"] for each in checkpoints if "base" not in each}


def a_void_sets_aside_what_was_kept(history):
    """silent-faults.md. `the_store_holds_what_the_log_says` then looks for their files."""
    for entry, fault in faults(history):
        kept = [each for each in fault["checkpoints"] if each[0] % history.job["keep_every"] == 0]
        if lost := [each for each in kept if each not in fault["set_aside"]]:
            yield f"the void in entry {entry['index']} deletes the kept checkpoints {lost}"


PROMISES = [
    the_wrong_host_is_named_and_no_other,
    a_barred_host_stays_out,
    a_void_leaves_no_wrong_step,
    readers_tell_the_truth,
    a_cleared_checkpoint_is_kept,
    a_void_sets_aside_what_was_kept,
    nothing_is_built_on_a_barred_hosts_error,
    a_rewind_that_was_cut_short_is_finished,
]
