import json
import re
from functools import partial

import numpy as np
import pytest

import samebits
from samebits import Refused
from samebits.arithmetic.precision import PRECISIONS
from samebits.cluster.events import Started
from samebits.job import resolve
from samebits.models.llama import Llama, LlamaConfig
from samebits.planning.core_rates import usual_gflops
from tests import jobs

TARGET = jobs.ROOT / "benchmarks" / "target.toml"
ROWS = dict.fromkeys(("inputs", "targets"), np.ones((8, 8), int)) | {"mask": np.ones((8, 8), bool)}


def plan(batch=24, **arguments):
    arguments = {"hosts": 8, "ranks": 16, "tp": 2, "memory": 8} | arguments
    return samebits.plan(jobs.small_job(train__batch=batch), **arguments)


def test_the_plan_is_what_training_then_does(tmp_path):
    job, events = jobs.small_job(), []
    found = samebits.plan(job, hosts=2, ranks=4, tp=2)
    samebits.train(job, tmp_path, hosts=2, ranks=4, tp=2, until=1, on_event=events.append)
    (started,) = (event for event in events if isinstance(event, Started))
    assert found.now.layout.describe() == started.layout
    saved = sum(path.stat().st_size for path in (tmp_path / "checkpoints").rglob("*.*"))
    assert found.checkpoint_bytes <= saved < 1.2 * found.checkpoint_bytes


def test_a_batch_without_slack_pays_for_a_lost_host_and_the_suggested_ones_do_not():
    tight = plan(batch=24)
    assert (tight.now.busiest_rows, tight.after_loss.busiest_rows, tight.spare_hosts) == (3, 4, 0)
    assert (tight.now.balance, tight.after_loss.balance) == (1, 24 / 7 / 4)
    assert tight.batches_with_slack == (14, 21, 28)
    for batch in tight.batches_with_slack:
        loose = plan(batch=batch)
        assert loose.spare_hosts == 1
        assert loose.after_loss.busiest_rows == loose.now.busiest_rows


def test_a_step_takes_the_longer_of_compute_and_link_when_a_replica_makes_one_pass(monkeypatch):
    monkeypatch.setattr("samebits.planning.steps.CORE_SECONDS_A_BYTE", 0)
    monkeypatch.setattr("samebits.zero.buckets.OWNER_ELEMENTS", 256)  # one bucket hides nothing
    fast = plan(batch=8, rates={"link_gbit": 1e12, "jitter": 0, "core_gflops": 60}).now
    slow = plan(batch=8, rates={"link_gbit": 1e-3}).now
    flops = jobs.small_job().graph.flops
    assert fast.step_seconds == pytest.approx(flops / 2 / 60e9)
    assert slow.step_seconds == pytest.approx(slow.transfer_seconds)
    # The simulation takes all hosts to own equal parts, and `traffic` counts their blocks.
    assert slow.transfer_seconds == pytest.approx(slow.traffic * 8 / 1e6, rel=5e-3)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("precision", "least", "most"), [("fp32", 1.1, 1.13), ("bf16", 1.01, 1.05)]
)
def test_weights_hide_only_behind_the_forward_pass(precision, least, most, monkeypatch):
    """In float32 they are half of the bytes, and forward is a third of the compute."""
    monkeypatch.setattr("samebits.planning.steps.CORE_SECONDS_A_BYTE", 0)
    monkeypatch.setattr("samebits.zero.all_gather.WEIGHT_DIFFERENCES", 1)
    monkeypatch.setattr("samebits.zero.tree.exponents.SAVED_BYTES", 0)
    shape = {"hosts": 64, "ranks": 1024, "memory": 1000, "tp": 16}
    shape["overrides"] = {"train.batch": 64, "train.precision": precision}
    free = samebits.plan(TARGET, rates={"link_gbit": 1}, **shape).now
    link = free.transfer_seconds / (0.85 * free.compute_seconds)
    now = samebits.plan(TARGET, rates={"link_gbit": link, "jitter": 0}, **shape).now
    assert least < now.step_seconds / now.compute_seconds < most


def test_jitter_lengthens_a_step_more_the_more_hosts_there_are():
    def growth(hosts):
        rates = [{"core_gflops": 1e-3, "jitter": jitter} for jitter in (0, 0.1)]
        calm, rough = (
            plan(hosts=hosts, ranks=2 * hosts, batch=hosts, rates=each) for each in rates
        )
        return rough.now.step_seconds / calm.now.step_seconds

    assert growth(1) == 1 < growth(4) < growth(16) == pytest.approx(1.2, abs=0.02)


@pytest.mark.slow
def test_each_host_may_have_its_own_rate():
    shape = {"hosts": 16, "ranks": 128, "memory": 31, "tp": 8}
    shape["overrides"] = {"train.batch": 48, "train.precision": "bf16", "train.gradients": "bf16"}

    def seconds(rates, of="step_seconds"):
        return getattr(samebits.plan(TARGET, rates={"core_gflops": rates}, **shape).now, of)

    # Each host has 3 rows. One at half speed can take only 2, so another takes 4.
    uneven, compute = [75] + [150] * 15, "compute_seconds"
    assert seconds(uneven, compute) == pytest.approx(4 / 3 * seconds(150, compute))
    assert seconds([150] * 16) == seconds(150) < seconds(uneven) < 4 / 3 * seconds(150)
    with pytest.raises(Refused, match="has 2 rates, and the plan is for 16 hosts"):
        seconds([150, 75])
    command = "plan", TARGET, "--hosts", 2, "--ranks", 16, "--memory", 99, "--core-gflops", "9,6"
    assert "6 to 9 GFLOP/s a core" in jobs.samebits(*command).stdout


@pytest.mark.slow
def test_a_delay_takes_a_step_to_the_hosts_summed_rate_unless_the_link_is_full(monkeypatch):
    monkeypatch.setattr("samebits.planning.steps.CORE_SECONDS_A_BYTE", 0)
    monkeypatch.setattr("samebits.planning.steps.BUSY", 1)

    def planned(link=1e6, **train):
        keys = {f"train.{key}": value for key, value in train.items()}
        keys |= {"train.batch": 10, "optimizer.kind": "muon", "checkpoint.sums": False}
        rates = {"core_gflops": [10] * 6 + [5] * 2, "link_gbit": link}
        return samebits.plan(TARGET, hosts=8, ranks=64, memory=60, rates=rates, overrides=keys)

    tree, claimed = planned(), planned(gradients="integer")
    late, slow = (planned(link, gradients="integer", delay=1) for link in (1e6, 0.01))
    row = resolve(TARGET)[0].graph.flops / 80e9
    assert claimed.now.compute_seconds == pytest.approx(2 * row)
    assert late.now.compute_seconds == pytest.approx(10 / 7 * row)
    assert late.now.step_seconds == pytest.approx(10 / 7 * row + late.now.muon_seconds)
    assert slow.now.step_seconds >= slow.now.transfer_seconds > 2 * late.now.step_seconds
    assert claimed.now.traffic < tree.now.traffic - 2 * tree.parameters
    assert "integer" in tree.advice and "delay" in claimed.advice and late.advice is None


def test_a_watchdog_that_could_end_the_first_step_is_pointed_out():
    slow = plan(rates={"core_gflops": 1e-6})
    assert slow.needed_watchdog > slow.now.step_seconds > 600 and not plan().needed_watchdog


def test_rarer_checkpoints_make_a_preemption_cost_half_their_interval():
    often, rarely = (
        plan(overrides={"checkpoint.seconds": each, "checkpoint.keep_every": 0})
        for each in (60, 660)
    )
    assert rarely.seconds_a_preemption - often.seconds_a_preemption == pytest.approx(300)
    assert rarely.kept[10] < often.kept[10] < often.kept[1] < 1


def test_after_each_load_the_working_copies_cross_the_link_whole():
    """On 64 real hosts with such links, a load took 25 to 28 s."""
    keys = {"train.precision": "int8", "train.gradients": "integer", "optimizer.kind": "muon"}
    keys |= {"train.delay": 1, "train.batch": 63, "checkpoint.seconds": 600}

    def seconds(link):
        shape = {"hosts": 64, "ranks": 512, "memory": 30, "overrides": keys}
        return samebits.plan(TARGET, rates={"link_gbit": link}, **shape).seconds_a_preemption

    assert 25 < (seconds(2.4) - seconds(1e6)) / 2 < 35


@pytest.mark.slow
def test_a_job_that_fits_only_while_all_hosts_last_says_so():
    shape = {"hosts": 2, "ranks": 2, "overrides": {"train.batch": 2, "data.seq": 16}}
    needed = sum(samebits.plan(TARGET, memory=1000, tp=2, **shape).now.memory.values()) / 2**30
    assert "doesn't fit" in samebits.plan(TARGET, memory=needed * 1.06, **shape).after_loss
    with pytest.raises(Refused, match="doesn't fit in memory"):
        samebits.plan(TARGET, memory=needed / 2, **shape)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"ranks": 17}, "can't be shared equally by 8 hosts. Try 24"),
        ({"hosts": 0}, "hosts"),
        ({"ranks": 8 << 20}, "up to 16384 ranks"),
        ({"memory": float("nan")}, "memory"),
        ({"tp": 3}, "Degrees that work"),
        ({"rates": {"link_gbit": 0}}, "rates.link_gbit"),
        ({"rates": {"link": 1}}, "Unknown config key rates.link"),
    ],
)
def test_bad_arguments_are_refused(arguments, message):
    with pytest.raises(Refused, match=message):
        plan(**arguments)


@pytest.mark.slow
def test_the_command_plans_the_target_and_starts_nothing(tmp_path):
    command = "plan", TARGET, "--hosts", 64, "--ranks", 1024, "--memory", 64e9 / 2**30
    shown, found = (jobs.samebits(*command, *more, cwd=tmp_path) for more in ([], ["--json"]))
    assert "1,024 ranks on 64 hosts" in shown.stdout
    assert "1,008 ranks on 63 hosts" in shown.stdout
    found = json.loads(found.stdout)
    assert found["checkpoint_bytes"] == 12 * found["parameters"] > 24e9
    assert sum(found["after_loss"]["memory"].values()) < 64e9
    assert not list(tmp_path.iterdir())


LARGE = {"hosts": 16, "ranks": 128, "cores": 8, "memory": 30}
SMALL_BATCH = {"train.precision": "bf16", "train.gradients": "bf16", "train.batch": 64}


def test_a_host_that_is_left_out_adds_no_threads():
    after = samebits.plan(
        TARGET, **LARGE, tp=16, overrides=SMALL_BATCH | {"model.kv_heads": 16}
    ).after_loss.layout
    assert 0 in after.ranks
    assert max(after.threads) == 1 and "1 thread a rank" in after.describe()


@pytest.mark.slow
def test_the_links_speed_bears_on_the_layout_as_an_option_and_as_a_setting():
    usual = samebits.plan(TARGET, **LARGE, overrides=SMALL_BATCH)
    slow = samebits.plan(TARGET, **LARGE, overrides=SMALL_BATCH, rates={"link_gbit": 1})
    assert slow.now.layout.recompute and not usual.now.layout.recompute  # for a single pass
    assert slow == samebits.plan(TARGET, **LARGE, overrides=SMALL_BATCH | {"layout.link_gbit": 1})


@pytest.mark.parametrize("store", [2, 20])
def test_the_target_writes_little_when_failures_are_rare_and_keeps_its_time_when_not(store):
    rates = {"core_gflops": 150, "store_gbytes": store}
    overrides = {"train.batch": 63, "train.precision": "bf16"}
    found = samebits.plan(TARGET, hosts=64, ranks=1024, memory=59, rates=rates, overrides=overrides)
    rare, often = found.saving[1], found.saving[10]
    assert 14 * rare.bytes_a_day < 0.12e15 and often.kept > 0.98
    assert rare.bytes_a_day < often.bytes_a_day
    assert rare.requests_a_day == pytest.approx(
        2048 * rare.bytes_a_day / found.checkpoint_bytes, abs=1
    )
    assert found.stored_bytes == (99 + 3 + 1 + 2) * found.checkpoint_bytes


def test_the_usual_rate_follows_the_precision_and_a_given_one_does_not():
    def seconds(isa, **rates):
        each = (jobs.small_job(train__precision=name) for name in ("fp32", "bf16", "int8"))
        options = {"ranks": 1, "rates": rates, "overrides": {"layout.isa": isa}}
        return [samebits.plan(job, **options).now.compute_seconds for job in each]

    fp32, bf16, int8 = seconds("avx512bf16")
    assert int8 < bf16 < fp32
    fp32, bf16, int8 = seconds("avx2")
    assert int8 < bf16 == fp32
    assert len(set(seconds("avx512bf16", core_gflops=80))) == 1


@pytest.mark.slow
def test_the_command_takes_the_rate_of_the_precision():
    sets = "--set=train.precision=int8", "--set=layout.isa=avx2"
    shown = jobs.samebits("plan", TARGET, "--ranks", 16, "--memory", 99, *sets).stdout
    assert "Projected from 70 GFLOP/s a core" in shown


@pytest.mark.parametrize(("rates", "assumes"), [("60", True), ("60,30", False)])
def test_the_command_says_when_it_assumes_equal_hosts(rates, assumes):
    options = "--hosts", 2, "--cores", 1, "--memory", 9, "--core-gflops", rates
    shown = jobs.samebits("plan", TARGET.with_name("small.toml"), *options).stdout
    assert ("taken to be equally fast" in shown) == assumes


@pytest.mark.slow
def test_saved_sums_cost_bytes_and_make_a_preemption_cheaper():
    def planned(sums):
        overrides = ["train.gradients=integer", "train.precision=int8", f"checkpoint.sums={sums}"]
        return samebits.plan(TARGET, hosts=16, cores=8, memory=59, overrides=overrides)

    with_sums, without = planned("true"), planned("false")
    assert (with_sums.increment_bytes, without.increment_bytes) == (with_sums.parameters, 0)
    saving, step = with_sums.saving[1], with_sums.now.step_seconds
    a_step = saving.bytes_a_day * step / 86_400
    assert with_sums.increment_bytes < a_step <= with_sums.checkpoint_bytes / 6
    assert saving.seconds_a_preemption < without.saving[1].seconds_a_preemption
    assert with_sums.stored_bytes > without.stored_bytes


@pytest.mark.slow
@pytest.mark.parametrize(
    ("arguments", "remedy", "changed"),
    [
        ({"hosts": 2, "memory": 18}, r"(\d+) such hosts", "hosts"),
        ({"hosts": 1, "memory": 0.1}, r"(\d+) GiB a host", "memory"),
    ],
)
def test_a_refusal_names_the_least_that_fits(arguments, remedy, changed):
    planned = partial(samebits.plan, TARGET, cores=2, overrides=["train.batch=4"])
    with pytest.raises(Refused) as refusal:
        planned(**arguments)
    least, layout = re.search(f"It fits with {remedy}, as (.*)\\.", str(refusal.value)).groups()
    assert planned(**arguments | {changed: int(least)}).now.layout.describe() == layout
    with pytest.raises(Refused, match="doesn't fit in memory"):
        planned(**arguments | {changed: int(least) - 1})


@pytest.mark.slow
def test_a_refusal_says_if_only_a_wish_is_in_the_way():
    with pytest.raises(Refused, match=r"It fits with \[layout\] left to samebits, as 64 ranks"):
        samebits.plan(TARGET, hosts=8, cores=8, memory=40, tp=1)


def test_frozen_weights_are_stored_once():
    found = samebits.plan(jobs.small_job(lora__rank=1, train__steps=10), ranks=1)
    assert found.checkpoint_bytes < found.stored_bytes < 3 * found.checkpoint_bytes


def test_a_remedy_stays_within_the_ranks_that_a_plan_can_have(monkeypatch):
    for module in "api.plan", "planning.remedies":
        monkeypatch.setattr(f"samebits.{module}.MOST_RANKS", 4)
    planned = partial(samebits.plan, TARGET, hosts=2, cores=2, overrides=["train.batch=4"])
    with pytest.raises(Refused, match=r"It fits with \d+ GiB a host") as refusal:
        planned(memory=18)
    assert planned(memory=int(re.search(r"with (\d+) GiB", str(refusal.value))[1]))


def job_of_rows(data, **train):
    model = Llama(LlamaConfig(dim=32, layers=4, heads=2, ffn=64, vocab=32))
    return samebits.Job(model, data, samebits.Train(steps=2, batch=8, **train))


@pytest.mark.parametrize("wish", [{"layout.stages": 2}, {"layout.tp": 2}])
def test_a_feed_without_a_whole_model_on_any_host_is_refused_as_in_training(wish, tmp_path):
    job = job_of_rows(samebits.Feed(print, ROWS), gradients="integer")
    for call in partial(samebits.plan, job, memory=4), partial(samebits.train, job, tmp_path):
        with pytest.raises(Refused, match="needs all the weights on one host"):
            call(hosts=2, ranks=2, overrides=wish)


def test_data_without_targets_is_refused_as_in_training(tmp_path):
    job = job_of_rows(samebits.data.Arrays(**ROWS | {"mask": ~ROWS["mask"]}))
    for call in partial(samebits.plan, job), partial(samebits.train, job, tmp_path):
        with pytest.raises(Refused, match="has no targets"):
            call(ranks=1)


@pytest.mark.parametrize(("best", "least", "most"), [("amx", 268, 414), ("avx2", 50, 100)])
def test_the_default_rate_is_that_of_the_machines_instruction_set(best, least, most, monkeypatch):
    monkeypatch.setattr("samebits.arithmetic.kernels.instruction_sets", lambda: (best, "plain"))
    assert least < usual_gflops("int8-full", None) < most
    assert all(usual_gflops(precision, "plain") > 0 for precision in PRECISIONS)
