"""Which step `plan` and a start say that a job gets, and what they say it costs."""

import math
import subprocess
import sys

import numpy as np
import pytest

import samebits
from samebits.config import read_tables
from samebits.optim.state_shards import shards_of
from tests import jobs
from tests.fleet import switch

FLEET = {"train.gradients": "integer", "train.delay": 1, "optimizer.kind": "muon"}
HOSTS = {"hosts": 2, "ranks": 2}
SWITCHED_ON = "import tests.fleet.switch as s, samebits.cli as c; s.turn_on(); c.main()"


def plan(keys=FLEET, **arguments):
    job = jobs.small_job(**keys)
    return samebits.plan(job, **HOSTS | {"memory": 8} | arguments)


def test_a_bill_adds_up_the_ramp_and_the_time_that_preemptions_take():
    keys = {"train.steps": 10, "train.batch": 8, "train.ramp": [[4, 2]], "data.seq": 16}
    overrides = {"checkpoint.keep_every": 7}
    found = plan(keys, cores=3, rates={"price": 0.5}, preemptions=500, overrides=overrides)
    early, late, run = found.now.ramp[0].step_seconds, found.now.step_seconds, found.run
    assert early < late and found.kept[500] < 0.95
    assert (run.steps, run.tokens) == (10, (4 * 2 + 6 * 8) * 16)
    assert run.seconds == pytest.approx((4 * early + 6 * late) / found.kept[500])
    assert (run.core_hours, run.cost) == pytest.approx((run.seconds / 600, run.seconds / 3600))
    assert found.stretch.steps == 7 and found.stretch.seconds == pytest.approx(early + 6 * late)
    hopeless = plan(keys, preemptions=10**6).run
    assert hopeless.seconds == math.inf and hopeless.cost is None


def test_a_bill_counts_a_third_of_a_trained_row_for_each_held_out_one():
    keys = {"train.steps": 10, "train.batch": 8, "data.held_out": 24}
    found = plan(keys, overrides={"eval.every": 4}, preemptions=1)
    assert found.run.seconds == pytest.approx((10 + 3) * found.now.step_seconds / found.kept[1])


def test_a_fleet_loses_less_to_a_preemption_and_its_replay_takes_the_same_step(monkeypatch):
    without = plan()
    switch.turn_on(monkeypatch.setattr)
    fleet = plan()
    assert "too quick" in without.now.why_no_fleet and fleet.now.why_no_fleet is None
    assert fleet.seconds_a_preemption < without.seconds_a_preemption
    assert fleet.stretch.seconds == pytest.approx(fleet.stretch.steps * fleet.now.step_seconds)


def test_without_the_delay_a_step_waits_for_its_last_round_of_leaves(monkeypatch):
    def seconds(batch, delay):
        keys = FLEET | {"train.batch": batch, "train.leaf_rows": 1, "train.delay": delay}
        return plan(keys).now.step_seconds

    switch.turn_on(monkeypatch.setattr)
    waits = [seconds(batch, delay=0) - seconds(batch, delay=1) for batch in (4, 5)]
    assert 0 < waits[0] <= waits[1] * 1.001 and waits[1] < seconds(1, delay=0)


def test_every_reason_is_given_and_the_named_leaf_is_the_least_that_pays(monkeypatch):
    why = plan({}, overrides={"trace.first": 8}).now.why_no_fleet
    assert all(words in why for words in ("train.gradients", "trace.first", "leaf_rows"))
    monkeypatch.setattr("samebits.fleet.choice.FLOPS_A_VALUE", 0)
    monkeypatch.setattr("samebits.fleet.choice.SLOW_LEAF_FLOPS", 2.5 * jobs.small_job().graph.flops)
    two, three = (plan(FLEET | {"train.batch": 6, "train.leaf_rows": n}).now for n in (2, 3))
    assert two.why_no_fleet.endswith("train.leaf_rows = 3") and three.why_no_fleet is None


@pytest.mark.slow
@pytest.mark.parametrize("sums", ["false", "true"])
def test_a_start_gets_the_step_and_layout_that_were_planned(sums, tmp_path):
    keys = jobs.SMALLER | FLEET | {"checkpoint.sums": sums, "layout.threads": 1}
    job = jobs.TINY, "--hosts=2", "--ranks=2", *(f"--set={key}={x}" for key, x in keys.items())

    def lines(*words):
        line = sys.executable, "-c", SWITCHED_ON, *words
        return subprocess.check_output(line, cwd=jobs.ROOT, text=True).splitlines()

    planned, started = lines("plan", *job), lines("train", *job, "--run", tmp_path, "--until=1")
    layout = next(line for line in planned if line.startswith("layout"))
    assert layout.endswith(started[0].split(": ", 1)[1])
    assert layout.split(maxsplit=1) in [
        line.split(maxsplit=1) for line in lines("status", tmp_path)
    ]
    assert layout.endswith("on the fleet's step") == (sums == "true")
    reasons = [[line for line in each if "doesn't take" in line] for each in (planned, started)]
    assert reasons[0] == reasons[1] and len(reasons[0]) == (sums == "false")


@pytest.mark.slow
def test_the_recipe_puts_the_2b_model_on_the_fleets_step(tmp_path):
    assert jobs.samebits("init", "--fleet", "job.toml", cwd=tmp_path).returncode == 0
    np.save(tmp_path / "tokens.npy", np.arange(20_000, dtype=np.uint16))
    model = read_tables(jobs.ROOT / "benchmarks" / "target.toml")["model"]
    sets = [f"--set={key}" for key in ("data.files=tokens.npy", "model={}")]
    sets += [f"--set=model.{key}={value}" for key, value in model.items()]
    line = "plan", "job.toml", *sets, "--hosts=16", "--cores=8", "--memory=30", "--price=0.1"
    shown = jobs.samebits(*line, cwd=tmp_path).stdout
    assert "on the fleet's step" in shown and "doesn't take" not in shown
    assert all(words in shown for words in ("tokens/s", "days", "core-hours, $", "250 steps"))
    assert "reads each row of data over 20 times" in shown
    its_own = {"dim": 576, "layers": 30, "heads": 9, "kv_heads": 3, "ffn": 1536, "vocab": 49152}
    smaller = (f"--set=model.{key}={value}" for key, value in its_own.items())
    assert "on the fleet's step" in jobs.samebits(*line, *smaller, cwd=tmp_path).stdout
    fewer = "--set=train.batch=4", "--set=train.steps=9", "--set=schedule={}"
    shown = jobs.samebits(*line, *fewer, "--set=checkpoint.sums=false", cwd=tmp_path).stdout
    assert "reads each row" not in shown
    assert "doesn't take the fleet's step, because it lacks checkpoint.sums = true" in shown


def test_a_fleets_traffic_grows_with_its_parcels_and_not_with_its_leaves(monkeypatch):
    switch.turn_on(monkeypatch.setattr)
    few, many = (plan(FLEET | {"train.batch": n}).now.traffic for n in (4, 400))
    assert few < many < 4 * few


@pytest.mark.parametrize("is_a_fleet", [False, True])
def test_packed_documents_cost_about_what_rows_of_their_length_do(
    tmp_path, monkeypatch, is_a_fleet
):
    def seconds(seq, **more):
        keys = {"data.seq": seq, "train.batch": 4 * 8192 // seq, "train.leaf_rows": 8192 // seq}
        found = samebits.plan(config, **HOSTS, memory=64, overrides=FLEET | keys | more)
        assert (found.now.why_no_fleet is None) == is_a_fleet
        return found.now.compute_seconds

    np.save(tmp_path / "tokens.npy", np.arange(100_000, dtype=np.uint16) % 128)
    (config := tmp_path / "job.toml").write_text(
        'model = {kind = "llama", dim = 32, layers = 2, heads = 2, ffn = 64, vocab = 128}\n'
        'data = {files = "tokens.npy"}\ntrain = {steps = 2}\n'
    )
    if is_a_fleet:
        switch.turn_on(monkeypatch.setattr)
    packed = seconds(8192, **{"data.documents": 0})
    assert packed == pytest.approx(seconds(128), rel=0.1) and seconds(8192) > 5 * packed


def test_a_fleet_makes_a_request_for_each_shard_in_every_step(monkeypatch):
    switch.turn_on(monkeypatch.setattr)
    found, shards = plan(), len(shards_of(jobs.small_job(**FLEET).spec))
    a_step = found.saving[1].requests_a_day * found.now.step_seconds / 86400
    assert shards <= a_step <= 2 * shards
