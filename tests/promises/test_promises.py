"""Short storms. Each record must keep every promise, and must break one when doctored."""

import json
import uuid
from contextlib import ExitStack

import pytest

from samebits.store import open_store
from tests.promises import check, members, voids
from tests.promises.backups import Backups
from tests.promises.miscomputing import Miscomputing
from tests.promises.outliving import Outliving
from tests.promises.steering import Steering
from tests.promises.stores import Bucket
from tests.promises.storm import Storm
from tests.promises.troubles import Troubles

TIMEOUT = 8.0  # long enough that a loaded machine doesn't look like a pause


@pytest.mark.slow
@pytest.mark.starts_first
def test_a_job_in_a_bucket_keeps_its_promises(tmp_path):
    rounds = ["rough", "twice", "forget", "ambush", "ambush"]
    record = Storm(tmp_path, 2, "bucket", TIMEOUT).run(0, rounds)
    assert check.broken_promises(record) == []


@pytest.mark.slow
def test_a_job_across_namespaces_keeps_its_promises_and_no_doctored_record_does(tmp_path):
    record = Storm(tmp_path, 3, "directory", TIMEOUT).run(
        0, ["gentle", "damage", "rewind", "rough"]
    )
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, DOCTORS) == []


@pytest.mark.slow
@pytest.mark.starts_first
def test_bad_hosts_copies_strangers_and_readers_cost_a_job_nothing(tmp_path):
    storm = Troubles(tmp_path, 4, "bucket", TIMEOUT)
    storm.illnesses = ["misreads", "crashes"]
    record = storm.run(0, ["forgetful", "bad", "copy", "strangers", "bad"])
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, TROUBLE_DOCTORS) == []


@pytest.mark.slow
def test_int8_muon_a_ramp_and_a_mixture_keep_the_promises_too(tmp_path):
    rounds = ["ambush", "interrupt", "lose_steps"]
    record = Storm(tmp_path, 5, "directory", TIMEOUT, "recipes").run(0, rounds)
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, RECIPE_DOCTORS) == []


@pytest.mark.slow
def test_a_machine_that_computes_wrongly_is_barred_though_the_leader_dies_unaware(tmp_path):
    storm = Miscomputing(tmp_path, 7, "directory", TIMEOUT)
    storm.wrong_moments, storm.settings["cluster.spot_checks"] = ["unheard"], 1
    storm.relapses = 0
    record = storm.run(0, ["wrong"])
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, VOID_DOCTORS) == []


@pytest.mark.slow
@pytest.mark.starts_first
def test_late_integer_sums_keep_the_promises_through_amendments_and_aimed_faults(tmp_path):
    storm = Steering(tmp_path, 1, "directory", TIMEOUT, "late")
    storm.moments = ["an update", "an evaluation"]
    record = storm.run(0, ["amend", "snipe", "amend_in_a_save", "snipe", "amend_unattended"])
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, AMENDMENT_DOCTORS) == []


@pytest.mark.slow
@pytest.mark.starts_first
def test_experts_in_stages_keep_the_promises_and_their_copies_go_on_to_the_same_bits(tmp_path):
    storm = Backups(tmp_path, 6, "directory", TIMEOUT, "experts")
    storm.gaps, storm.settings["checkpoint.sums"] = ["amend"], True
    record = storm.run(0, ["mix", "ambush", "restore"])
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, BACKUP_DOCTORS) == []


@pytest.mark.slow
@pytest.mark.starts_first
def test_a_fleet_keeps_the_promises_and_its_survivors_processes(tmp_path):
    rounds = ["lose_the_leader", "cut_racks", "give_notice", "rough"]
    record = Outliving(tmp_path, 1, "directory", TIMEOUT).run(0, rounds)
    assert check.broken_promises(record) == []
    assert missed_by_the_check(record, FLEET_DOCTORS) == []


def missed_by_the_check(record, doctors):
    text, missed = json.dumps(record), []
    for doctor, promise, words in doctors:
        doctored = json.loads(text)
        doctor(doctored)
        if not any(words in complaint for complaint in promise(check.History(doctored))):
            missed.append(words)
    return missed


def test_a_buckets_files_are_all_of_its_objects_and_no_remains_of_a_put(tmp_path):
    objects = ["a/.hidden", "a/b/nested", "a/empty", "b", "c/beside.shard"]
    with ExitStack() as stack:
        bucket = Bucket(tmp_path, stack)
        store = open_store(bucket.url)
        for name in objects:
            store.create(f"checkpoints/{name}", [b""])
        drive = tmp_path / "minio/data" / bucket.url.removeprefix("s3://") / "checkpoints"
        (drive / "d/empty.shard").mkdir(parents=True)
        for folder in "ce":
            (data := drive / folder / "cut.shard" / str(uuid.uuid4())).mkdir(parents=True)
            (data / "part.1").write_bytes(b"data")
        assert store.list("checkpoints") == list("abcde")
        assert store.list("checkpoints/e") == ["cut.shard"]
        assert bucket.files() == objects


def events(record, kind, **facts):
    return [e for e in record if e["kind"] == kind and facts.items() <= e.items()]


def show(*lines):
    """The first host that trains, which is client 4, says more."""

    def doctor(record):
        record.extend({"kind": "line", "at": 0, "client": 4, "text": line} for line in lines)

    return doctor


def edit(name, change, index=-1):
    """Changes the rows that a successful call printed."""

    def doctor(record):
        call = events(record, "call", name=name, code=0)[index]
        rows = [json.loads(line) for line in call["lines"]]
        change(rows)
        call["lines"] = [json.dumps(row, separators=(",", ":")) for row in rows]

    return doctor


def edit_entry(kind, change):
    """Changes the last entry of a kind, given all of that kind."""
    return edit("entries", lambda rows: change([r["entry"] for r in rows if is_a(r, kind)]))


def is_a(row, kind):
    return row["entry"]["type"] == kind


def put(kind, where, **facts):
    return lambda record: [event.update(facts) for event in events(record, kind, **where)]


def forget_the_damage(record):
    record.remove(*events(record, "fault", name="damage"))


def load_the_damaged_checkpoint(record):
    (fault,) = events(record, "fault", name="damage")

    def change(generations):
        after = [g for g in generations if g["checkpoint"] == fault["checkpoint"]][-1]
        generations[after["number"]]["checkpoint"] = fault["checkpoint"]

    edit_entry("generation", change)(record)


def retire_the_newest(rows):
    newest = [row["entry"]["checkpoint"] for row in rows if is_a(row, "saved")][-1]
    rows.append({"index": len(rows), "entry": {"type": "retired", "checkpoints": [newest]}})


def forget_a_saved_shard(record):
    shards = [file for file in events(record, "left")[0]["files"] if file.endswith(".shard")]
    file = f"checkpoints/{shards[-1]}"
    record.append({"kind": "fault", "name": "forget", "file": file})


def excuse_a_kept_checkpoint(record):
    last = f"step-{events(record, 'until')[0]['step']:09}"
    (left,) = events(record, "left")
    (folder,) = [name for name in left["shards"] if name.startswith(last)]
    left["files"] = [file for file in left["files"] if not file.startswith(folder)]
    record.append({"kind": "deleted", "folder": folder})


def lose_a_kept_shard(record):
    last, files = (
        f"step-{events(record, 'until')[0]['step']:09}",
        events(record, "left")[0]["files"],
    )
    files.remove(max(file for file in files if file.startswith(last) and file.endswith(".shard")))


def time_one_host(tp):
    """The first generation has two hosts of two ranks."""

    def doctor(record):
        edit_entry("generation", lambda all: all[0]["layout"].update(tp=tp))(record)
        edit_entry("steps", lambda all: all[0]["records"][0].update(compute=[0.1, 0]))(record)

    return doctor


def time_no_host_after_a_recovery(record):
    def edit(entries):
        for entry in entries:
            for step in entry["records"] * (entry["generation"] > 1):
                step["compute"] = [0] * len(step["compute"])

    edit_entry("steps", edit)(record)


def add_round(name, **job):
    def doctor(record):
        events(record, "job")[0].update(job)
        record.append({"kind": "round", "name": name, "at": record[-1]["at"]})

    return doctor


def forget_the_stages(generations):
    for generation in generations:
        generation["layout"]["stages"] = []


def end_a_host_in_an_outage(record):
    events(record, "round", name="end")[0]["name"] = "blackout"


def call_the_first_a_recheck(generations):
    generations[0]["cause"] = "to recheck step 1"


def refuse_the_last_verify(record):
    events(record, "call", name="verify")[-1].update(code=2, error="It is unproven.")


def forget(generation, named=False):
    """A round that loses a shard, and is over before any host has started."""
    file = f"checkpoints/step-000000001-gen-{generation:06}/a.shard"

    def doctor(record):
        events(record, "job")[0].update(store="bucket")
        record[:0] = [
            {"kind": "round", "name": "forget", "at": -2},
            {"kind": "fault", "name": "forget", "file": file, "at": -1},
        ]
        if named:
            edit_entry("generation", lambda all: all[generation].update(cause=file))(record)

    return doctor


def ignore_ctrl_c(record):
    record.append({"kind": "fault", "name": "SIGINT", "part": "launcher", "client": 0})
    text = '{"event": "Outcome", "raised": false}'
    record.append({"kind": "line", "at": 0, "client": 0, "text": text})


def edit_traces(**facts):
    return lambda record: [row.update(facts) for row in events(record, "traces")[0]["hosts"]]


def move_no_rows(record):
    events(record, "job")[0].update(name="uneven")

    def forget_rows(entries):
        for entry in entries:
            for each in entry["records"]:
                each.update(rows=[])

    edit_entry("steps", forget_rows)(record)


def keep_one_replica(generations):
    for each in generations:
        each["layout"]["tp"] = sum(each["layout"]["ranks"])


def edit_the_void(change):
    """The one that names the bad machine."""

    def edit(rewinds):
        change([each["fault"] for each in rewinds if (each["fault"] or {}).get("hosts")][-1])

    return edit_entry("rewound", edit)


def fork_from_nowhere(record):
    start = {"parent": {"head": events(record, "report")[0]["head"]}, "origin": {"digest": ""}}
    lines = [json.dumps({"entry": start})]
    record.append({"kind": "call", "name": "fork's log", "code": 0, "at": 0, "lines": lines})


def spoil_the_first_step(record):
    edit("reference", lambda rows: rows[0].update(digest=""))(record)


def clear_a_wrong_step(record):
    spoil_the_first_step(record)
    put("report", {}, not_cleared=[])(record)


def forget_the_readmission(readmissions):
    for each in readmissions:
        each["readmitted"] = []


def retire_every_checkpoint(rows):
    saves = [row["entry"]["checkpoint"] for row in rows if is_a(row, "saved")]
    passed = {"type": "steps", "records": [], "passed": {"cleared": saves[-1]["step"]}}
    for entry in passed, {"type": "retired", "checkpoints": saves}:
        rows.append({"index": len(rows), "hash": str(len(rows)), "entry": entry})


def retire_an_amendments_checkpoint(record):
    step = events(record, "amendments")[0]["in_force"][0][0]

    def retire(rows):
        saves = [row["entry"]["checkpoint"] for row in rows if is_a(row, "saved")]
        gone = [each for each in saves if each["step"] == step]
        rows.append({"index": len(rows), "entry": {"type": "retired", "checkpoints": gone}})

    edit("entries", retire)(record)


def leave_a_file(record):
    record.append({"kind": "scratch", "held": 0, "files": ["a"], "taken": 0})


def stall(record):
    for call in events(record, "call", name="status", code=0):
        call["lines"] = [json.dumps(json.loads(call["lines"][0]) | {"saved": None})]


START = "Generation 1 from step 0: 4 ranks"
STEP = "step {}/9  loss 1.0000  5 tokens/s  digest 00000000  saved 0".format
BITS, SHOWN, LOST, ONE, RESUME, DAMAGE, ENDS, GENTLE, LIVE, FILES, TIMES, AIMS = check.PROMISES[:12]
NAMED, COPY, SCRATCH, BLAME, BARRED, VOID, TRUTH, FALLBACK, ASIDE = check.PROMISES[12:21]
BUILT, _, _, WRITTEN, BEGINS, ROWS, BACKUP, _, RESTORED = check.PROMISES[21:30]
OUTAGE = check.a_stores_outage_is_waited_out
DOCTORS = [
    (show(START, STEP(1)), BITS, "client 4 has another digest for step 1"),
    (edit("reference", lambda rows: rows[4].update(loss=0.0)), BITS, "the log has another loss"),
    (put("job", {}, config="eval.every = 7"), BITS, "held-out loss of None for step 7"),
    (show(START, STEP(999999)), SHOWN, "never logged"),
    (show(START, STEP(2)), SHOWN, "saw step 2 after 0"),
    (show("Generation 1 from step 7: 4 ranks"), SHOWN, "a start that isn't in the log"),
    (show('{"event": "Saved", "step": 999999}'), SHOWN, "a save that isn't in the log"),
    (edit_entry("saved", lambda all: all[0]["checkpoint"].update(interim=1)), RESUME, "interim"),
    (edit("log", list.pop), LOST, "has step"),
    (edit("log", list.reverse), LOST, "each step once, in order"),
    (edit("status", lambda rows: rows[0].update(saved=None)), LOST, "has saved 0"),
    (edit("entries", lambda rows: rows[0].update(writer=""), 0), ONE, "no prefix"),
    (edit_entry("steps", lambda all: all[-1].update(generation=1)), ONE, "(steps) doesn't follow"),
    (edit_entry("saved", lambda all: all[0]["checkpoint"].update(step=10**6)), ONE, "(saved)"),
    (edit_entry("generation", lambda all: all[-1].update(checkpoint=None)), RESUME, "from None"),
    (forget_the_damage, RESUME, "resumes from"),
    (load_the_damaged_checkpoint, RESUME, "builds on the damaged"),
    (edit("entries", retire_the_newest), RESUME, "had to be kept"),
    (edit_entry("rewound", lambda all: all[0].update(fault={"hosts": []})), BLAME, "voids steps"),
    (forget_the_damage, DAMAGE, "code 3"),
    (put("call", {"name": "verify"}, code=0, error=""), DAMAGE, "`verify` didn't name"),
    (put("line", {}, text=""), DAMAGE, "no host named"),
    (put("exit", {"client": 4}, code=1), ENDS, "host 4 ended with 1"),
    (put("exit", {"client": 0}, code=75), ENDS, "misfit 0 ended with 75"),
    (put("line", {"client": 2}, text="refused"), ENDS, "wasn't told of train.seed"),
    (put("exit", {"client": 4}, left=[7]), ENDS, "left processes"),
    (show("Traceback (most recent call last):"), ENDS, "traceback"),
    (edit("status", lambda rows: rows[0]["generations"][-1].update(redone=1)), GENTLE, "redid"),
    (stall, LIVE, "no new step was saved"),
    (edit("log", list.pop), LIVE, "last step"),
    (show('{"event": "Outcome", "raised": true}'), ENDS, '"raised": true'),
    (ignore_ctrl_c, ENDS, '"raised": false'),
    (forget_a_saved_shard, FILES, "committed without"),
    (put("left", {}, files=["step-1/.a"]), FILES, "outlasted"),
    (put("left", {}, files=[]), FILES, "without being retired"),
    (put("left", {}, shards={}), FILES, "names no shard"),
    (lose_a_kept_shard, FILES, ".shard'] went without"),
    (excuse_a_kept_checkpoint, FILES, "went without"),
    (edit_entry("steps", lambda all: all[0]["records"][0]["compute"].pop()), TIMES, "compute"),
    (time_one_host(4), TIMES, "[0.1, 0] on ranks [2, 2], tp=4"),
    (time_one_host(2), TIMES, "[0.1, 0] on ranks [2, 2], tp=2"),
    (time_no_host_after_a_recovery, TIMES, "against host"),
    (add_round("forget", store="bucket"), AIMS, "no shard was forgotten"),
    (forget(999), AIMS, "no generation began"),
    (forget(1), AIMS, "generation 2 didn't begin for the loss"),
    (forget(1, named=True), AIMS, "generation 2 wasn't shown in the round"),
    (add_round("cross"), AIMS, "didn't end with ranks on 9 hosts"),
    (edit_entry("generation", keep_one_replica), AIMS, "with several replicas"),
    (put("job", {}, name="crowd"), AIMS, "computed by 9 hosts"),
    (put("job", {}, name="crowd"), AIMS, "at TP [1, 2]"),
]
RECIPE_DOCTORS = [
    (edit("reference", lambda rows: rows[4]["metrics"].popitem()), BITS, "other metrics"),
    (edit("reference", lambda rows: rows[4].update(tokens_seen=0)), BITS, "another tokens_seen"),
    (edit_traces(forward=False), TIMES, "against host"),
    (edit_traces(held=False), AIMS, "no trace shows a 'held' message"),
    (move_no_rows, AIMS, "after rows had moved"),
]
AMENDMENT_DOCTORS = [
    (edit("reference", lambda rows: rows[-1].update(digest="")), BITS, "another digest"),
    (edit("reference", lambda rows: rows[6].update(eval_loss=1.0)), BITS, "another held-out loss"),
    (edit_entry("amended", lambda all: all[0].update(reason="bad")), WRITTEN, "0 entries"),
    (put("call", {"name": "bad amend"}, code=0), WRITTEN, "bad ended with 0"),
    (put("call", {"name": "amend"}, code=2), DAMAGE, "`amend`"),
    (edit_entry("amended", lambda all: all[0].update(after=0)), BEGINS, "the committed step 1"),
    (put("amendments", {}, in_force=[]), BEGINS, "don't begin after"),
    (retire_an_amendments_checkpoint, RESUME, "had to be kept"),
    (edit_entry("steps", lambda all: all[0]["records"][0]["rows"].append(1)), ROWS, "has the rows"),
    (put("sprung", {}, at=0), AIMS, "no host was struck"),
]
BACKUP_DOCTORS = [
    (put("call", {"name": "backup"}, lines=["head 0"]), BACKUP, "the run's log lacks"),
    (put("call", {"name": "backup"}, began=1e9), BACKUP, "lacks entry"),
    (put("restored", {}, until=0), RESTORED, "didn't end at step"),
    (put("restored", {}, how="backup"), RESTORED, "needed `recover`"),
    (put("restored", {}, amendments=[]), RESTORED, "has the amendments []"),
    (edit("restored log", lambda rows: rows[-1].update(digest=""), 0), RESTORED, "other bits"),
    (edit_entry("generation", forget_the_stages), AIMS, "no step ran in stages"),
    (end_a_host_in_an_outage, OUTAGE, "in an outage"),
]
VOID_DOCTORS = [
    (spoil_the_first_step, BUILT, "builds on the wrong step 1"),
    (edit_entry("generation", call_the_first_a_recheck), BUILT, "commits steps in a recheck"),
    (refuse_the_last_verify, DAMAGE, "unproven"),
    (spoil_the_first_step, voids.no_wrong_step_passes_after_evidence, "passed the wrong step 1"),
    (edit_the_void(lambda fault: fault["hosts"][0].update(hostname="a")), BLAME, "only the sound"),
    (
        edit_the_void(lambda fault: fault["hosts"].append({"hostname": "a", "confirmed": 1})),
        BLAME,
        "bars the sound",
    ),
    (put("fault", {"name": "wrong"}, at=1e9), BLAME, "no host computes wrongly"),
    (put("call", {"name": "status page"}, lines=[]), BLAME, "didn't name"),
    (edit_entry("readmitted", forget_the_readmission), BARRED, "took part"),
    (spoil_the_first_step, VOID, "outlasted the void"),
    (spoil_the_first_step, BITS, "another digest for step 1"),
    (clear_a_wrong_step, TRUTH, "calls the wrong step 1 cleared"),
    (edit("status", lambda rows: rows[0]["checkpoints"].append(0)), TRUTH, "step and checkpoints"),
    (fork_from_nowhere, TRUTH, "that its parent lacked"),
    (edit("entries", retire_every_checkpoint), FALLBACK, "the last cleared"),
    (put("exit", {"client": 4}, code=4, at=0), ENDS, "ended with 4"),
    (edit_the_void(lambda fault: fault["checkpoints"].append([100, 0])), ASIDE, "deletes the kept"),
    (leave_a_file, SCRATCH, "were left on a scratch disk"),
    (leave_a_file, SCRATCH, "no copy was held"),
]
TROUBLE_DOCTORS = [
    (put("call", {"name": "status page"}, lines=[]), NAMED, "didn't name"),
    (put("fault", {"name": "ill"}, agent=0), NAMED, "the sound"),
    (put("exit", {"client": 4}, code=3), ENDS, "host 4 ended with 3"),
    (put("call", {"name": "live export"}, code=3), DAMAGE, "`live export`"),
    (put("fault", {"name": "pin"}, step=3), RESUME, "had to be kept"),
    (edit_entry("retired", lambda all: all[0].update(damage="x")), RESUME, "calls the sound"),
    (edit_entry("retired", lambda all: all[0].update(damage="x")), FILES, "went without"),
    (edit("copy's log", list.pop), COPY, "didn't end at step"),
    (edit("copy's log", lambda rows: rows[-1].update(digest="")), BITS, "a copy has another"),
]


def forget_who_has_gone(entries):
    for entry in entries:
        entry["hosts"] = [host for host in entry["hosts"] if host["address"]]


def open_a_step_more(record):
    """One after the step ahead."""
    for event in events(record, "opened"):
        event["steps"] += [step + members.NAMED_STEPS for step in event["steps"][:1]]


FLEET_DOCTORS = [
    (open_a_step_more, members.the_log_names_whoever_knew_a_step_as_open, "unnamed"),
    (
        put("processes", {}, after=[]),
        members.a_change_of_hosts_ends_no_process_of_another,
        "was spared",
    ),
    (edit_entry("members", forget_who_has_gone), members.the_log_names_every_author, "are open"),
    (
        edit_entry("generation", lambda entries: entries[-1].update(fleet=1)),
        members.a_fleet_outlives_only_its_leader,
        "goes on with the fleet 1",
    ),
    (
        edit_entry("saved", lambda entries: [each.update(type="lost") for each in entries]),
        members.every_step_is_saved_before_the_next,
        "before the last one is saved",
    ),
]
