import json
import math
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import samebits
from samebits import nn
from samebits.reference.trainer import Reference
from tests import needs
from tests.audit.runs import command, contents, rewrite, with_step

SPIKE = """
[model]
kind = "llama"
dim = 32
layers = 1
heads = 4
ffn = 64
vocab = 256
[data]
seq = 16
tokenizer = "bytes"
[data.sources.books]
files = "books.npy"
weight = 1
[data.sources.web]
files = "web.npy"
weight = 1
[train]
steps = 60
batch = 4
[optimizer]
lr = 0.01
[checkpoint]
every = 10
keep_every = 10
"""


@pytest.mark.slow
def test_a_planted_row_is_found_behind_a_spike_and_the_run_goes_on_past_it(tmp_path):
    table = np.resize(np.frombuffer(b"all is well. ", np.uint8), (240, 17))
    np.save(tmp_path / "books.npy", table[:120])
    np.save(tmp_path / "web.npy", table[120:])
    config, run = tmp_path / "job.toml", tmp_path / "run"
    config.write_text(SPIKE)
    job = samebits.job.load(config)[0]
    source, planted = job.data.origin(job.spec.order(job.data, job.spec.rows(45))[2])
    rows = np.load(tmp_path / f"{source}.npy")
    rows[planted] = list(b"#9Q\x1b[2Jzx!{~7K@^&")
    np.save(tmp_path / f"{source}.npy", rows)
    samebits.train_reference(config, run)
    spike = max(list(samebits.committed_steps(run))[30:], key=lambda record: record.loss)
    assert spike.step == 45

    seen = samebits.inspect(run, spike.step, ranks=2)
    worst, second, *_ = sorted(seen.rows, key=lambda row: -row.loss)
    assert (worst.place, worst.source, worst.number) == (2, source, planted)
    assert worst.text == "#9Q\x1b[2Jzx!{~7K@^&"
    assert worst.loss > 5 * second.loss and worst.grad_norm > 2 * second.grad_norm
    shown = command("inspect", run, "--step", 45, "--rows", 1, "--ranks", 1).stdout
    assert f"{source} row {planted} " in shown.splitlines()[-1] and "\x1b" not in shown

    skip = {"train.skip": [spike.step]}
    samebits.fork(run, config, tmp_path / "past", step=40, overrides=skip)
    samebits.train_reference(config, tmp_path / "past", overrides=skip)
    past = {record.step: record for record in samebits.committed_steps(tmp_path / "past")}
    assert past[45].skipped and past[45].digest == past[44].digest and max(past) == 60
    assert samebits.inspect(tmp_path / "past", 41, ranks=1).logged
    with pytest.raises(samebits.Refused, match="step 40 is its parent's"):
        samebits.inspect(tmp_path / "past", 40)


@pytest.mark.parametrize(("step", "ranks", "redone"), [(1, 1, []), (9, 2, []), (7, 3, [5, 6])])
def test_a_step_has_the_runs_bits_and_nothing_is_written(original, config, step, ranks, redone):
    before, steps = contents(original), []
    seen = samebits.inspect(original, step, ranks=ranks, on_step=lambda r: steps.append(r.step))
    assert steps == redone and contents(original) == before
    reference = Reference(samebits.job.load(config)[0])
    for _ in range(step - 1):
        reference.step()
    _, count, gradients = reference.gradients(step)
    for info in reference.graph.parameters:
        expected = gradients[info.name][: info.rows] / np.float32(count)
        assert seen.gradient(info.name).tobytes() == expected.tobytes()
        master = reference.arrays[info.name][0][: info.rows]
        assert seen.weight(info.name).tobytes() == master.tobytes()
    record = reference.step()
    assert (seen.loss, seen.grad_norm, seen.tokens) == (record.loss, record.grad_norm, count)
    assert seen.logged and seen.non_finite is None


class Net(nn.Module):
    def __init__(self, last=lambda y: y):
        self.hidden, self.out, self.last = nn.ColumnLinear(3, 8), nn.Linear(8, 4), last

    def forward(self, batch):
        y = self.last(self.out(nn.gather(nn.tanh(self.hidden(batch["x"])))))
        return nn.cross_entropy(y, batch["label"])


def net_job(last=lambda y: y, x=None, **keys):
    x = np.random.default_rng(0).normal(size=(60, 3)) if x is None else x
    train = samebits.Train(steps=10, batch=6, leaf_rows=2, **keys)
    return samebits.Job(Net(last), {"x": x, "label": np.arange(60) % 3}, train)


def test_activations_gradients_and_their_statistics_are_pytorchs(tmp_path):
    torch, job = needs.module("torch"), net_job()
    samebits.train_reference(job, tmp_path, until=3)
    seen = samebits.inspect(tmp_path, 3, job=job, ranks=1)
    w = {x.name: torch.tensor(seen.weight(x.name), requires_grad=True) for x in seen.parameters}
    batch = job.data.read(np.array([row.number for row in seen.rows]))
    hidden = torch.tensor(batch["x"]) @ w["hidden.weight"].T + w["hidden.bias"]
    hidden.retain_grad()
    logits = hidden.tanh() @ w["out.weight"].T + w["out.bias"]
    labels = torch.tensor(batch["label"]).long()
    losses = torch.nn.functional.cross_entropy(logits, labels, reduction="none")
    losses.mean().backward()
    layer, values = seen.layers[0], hidden.detach().numpy()
    assert layer.name == "hidden"
    for ours, theirs in [
        (seen.activation("hidden"), values),
        (seen.activation("output", [5, 0]), logits.detach()[[5, 0]]),
        (seen.gradient("hidden", 3), hidden.grad[3:4]),
        (seen.gradient("out.weight"), w["out.weight"].grad),
        ([row.loss for row in seen.rows], losses.detach()),
        ([layer.values.mean, layer.values.largest], [values.mean(), abs(values).max()]),
        (layer.gradient.rms, hidden.grad.square().mean().sqrt()),
    ]:
        np.testing.assert_allclose(ours, theirs, rtol=1e-4, atol=1e-6)


@pytest.mark.slow
def test_the_step_at_which_a_run_stopped_names_its_first_bad_value(tmp_path):
    clean, x = net_job(), np.random.default_rng(0).normal(size=(60, 3))
    row = clean.spec.order(clean.data, clean.spec.rows(7))[3]
    x[row, 1] = np.nan
    job = net_job(x=x)
    with pytest.raises(samebits.NonFinite, match="step 7"):
        samebits.train(job, tmp_path, ranks=2)
    seen = samebits.inspect(tmp_path, job=job, ranks=1)
    bad = seen.non_finite
    assert (seen.step, seen.loss, seen.logged) == (7, None, False)
    assert (bad.kind, bad.name, bad.value, bad.row, bad.index) == ("input", "x", "nan", 3, (1,))
    assert [each.number for each in seen.rows if math.isnan(each.loss)] == [row]
    assert seen.layers[0].values.non_finite == 8


def masked(y):
    return y + nn.softmax(nn.where(np.arange(4) < 3, y, -math.inf), -1)


@pytest.mark.parametrize(
    ("last", "kind", "operation"),
    [
        (lambda y: nn.exp(masked(y) * 0 + 1000), "activation", ":activation#"),
        (lambda y: nn.sqrt(y * 0), "gradient", ":multiply#"),
        (lambda y: y * 1e30, "sum", "the gradient of "),
        (masked, None, None),
    ],
)
def test_the_blame_falls_where_a_value_stopped_being_finite(tmp_path, last, kind, operation):
    job = net_job(last, non_finite="skip")
    samebits.train_reference(job, tmp_path, until=1)
    bad = samebits.inspect(tmp_path, 1, job=job, ranks=1).non_finite
    assert bad is None if kind is None else (bad.kind, operation in bad.name) == (kind, True)


def test_bad_requests_are_refused(original):
    with pytest.raises(samebits.Refused, match="from 1 to 13"):
        samebits.inspect(original, 14)
    seen = samebits.inspect(original, ranks=1)
    assert seen.step == 13 and seen.activation("blocks.0.mlp").shape == (6, 8, 16)
    for ask, message in [
        (lambda: seen.activation("blocks.0.mpl"), "closest: blocks.0.mlp"),
        (lambda: seen.activation("embed", 6), "from 0 to 5"),
        (lambda: seen.activation("embed", []), "from 0 to 5"),
        (lambda: seen.gradient("inputs"), "no gradient"),
        (lambda: seen.gradient("embed.weight", 0), "whole batch"),
        (lambda: seen.weight("embed"), "no parameter"),
    ]:
        with pytest.raises(samebits.Refused, match=message):
            ask()


@pytest.mark.slow
def test_the_command_takes_moved_data_and_notices_a_log_that_differs(run, original, tmp_path):
    moved = shutil.copy(original.parent / "tokens.npy", tmp_path)
    facts = json.loads(command("inspect", run, "--step", 6, "--data", moved, "--json").stdout)
    assert facts["logged"] and [len(row["tokens"]) for row in facts["rows"]] == [9] * 6
    rewrite(run, with_step(6, loss=1.0))
    done = command("inspect", run, "--step", 6, "--ranks", 1)
    assert done.returncode == samebits.Diverged.exit_code and "at step 6" in done.stderr


@pytest.mark.slow
@pytest.mark.parametrize("delay", [0, 1])
@pytest.mark.parametrize(("step", "hosts"), [(1, 1), (2, 1), (5, 2), (7, 1), (7, 2)])
def test_integer_sums_and_a_delay_give_the_steps_own_bits(config, tmp_path, delay, step, hosts):
    keys = {"train.gradients": "integer", "train.delay": delay, "optimizer.kind": "muon"}
    samebits.train_reference(config, tmp_path, until=8, overrides=keys)
    events = []
    seen = samebits.inspect(tmp_path, step, ranks=2, hosts=hosts, on_event=events.append)
    assert seen.logged and f"redoes {(step - 1) % 4} step" in events[0].text
    assert (len(events) > 1) == ((step, hosts) == (7, 2))
    reference = Reference(samebits.job.load(config, keys)[0])
    for _ in range(step - 1):
        reference.step()
    _, count, gradients = reference.gradients(step)
    for info in reference.graph.parameters:
        expected = gradients[info.name][: info.rows] / np.float32(count)
        assert seen.gradient(info.name).tobytes() == expected.tobytes()


def test_a_first_step_of_one_leaf_gets_the_runs_first_quanta(config, tmp_path):
    keys = {"train.gradients": "integer", "train.batch": 1, "train.leaf_rows": 1}
    samebits.train_reference(config, tmp_path, until=1, overrides=keys)
    assert samebits.inspect(tmp_path, 1, ranks=1).logged


@pytest.mark.slow
def test_machines_that_meet_in_a_scratch_store_inspect_together(original, tmp_path):
    line = "inspect", original, "--step", 8, "--ranks", 1, "--json"
    meeting = "--scratch", tmp_path / "scratch", "--min-hosts", 2, "--address", "127.0.0.1"
    with ThreadPoolExecutor() as pool:
        both = list(pool.map(lambda _: command(*line, *meeting), range(2)))
    assert [each.stdout for each in both] == [command(*line).stdout] * 2
    assert both[0].stderr.startswith("This redoes 3 steps from the checkpoint of step 4")
    assert "2 hosts" in both[0].stderr
