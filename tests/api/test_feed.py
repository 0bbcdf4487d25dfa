"""A run that takes its rows from a function: what the function sees, and what is refused."""

import asyncio
import os
from contextlib import suppress
from functools import partial

import numpy as np
import pytest

import samebits
from samebits import Refused, SamebitsError
from samebits.arithmetic.tree import Span
from samebits.data.feed import FeedCalls
from tests import feeds, needs
from tests.feeds import EXAMPLE, history, never, sampled, unrepeatable

DELAYED = {"gradients": "integer", "delay": 1, "optimizer": {"kind": "muon"}, "precision": "bf16"}
RECIPES = {
    "float32": {"precision": "fp32"},
    "int8": {"precision": "int8"},
    "integer sums": {"gradients": "integer", "precision": "bf16"},
    "one leaf of integer sums": {"gradients": "integer", "leaf_rows": 8},
    "delay": DELAYED,
    "ramp": {"ramp": ((1, 2), (3, 4), (5, 8))},
}


@pytest.mark.slow
@pytest.mark.parametrize("recipe", RECIPES)
def test_the_function_samples_with_the_weights_of_its_step_in_every_layout(tmp_path, recipe):
    job = feeds.job(held_out=EXAMPLE, **RECIPES[recipe])
    scored = {"eval.every": 2}
    samebits.train_reference(job, tmp_path / "alone", overrides=scored)
    samebits.train(job, tmp_path / "run", ranks=3, hosts=2, tp=1, until=3, overrides=scored)
    samebits.train(job, tmp_path / "run", ranks=2, tp=2, overrides=scored)
    assert history(tmp_path / "run") == history(tmp_path / "alone")
    records = samebits.committed_steps(tmp_path / "run")
    assert [record.metrics["train/off_policy"] for record in records] == [0] * 6
    assert len({record.fed for record in records}) == 6
    losses = [record.eval_loss for record in samebits.committed_steps(tmp_path / "alone")]
    assert [record.eval_loss for record in records] == losses and losses[1] is not None


@pytest.mark.slow
def test_the_function_samples_through_trained_adapters(tmp_path):
    plain, adapters = feeds.job(precision="bf16"), samebits.LoRA(rank=2)
    job = samebits.Job(feeds.Policy(), plain.data, plain.spec.train, lora=adapters)
    samebits.train(job, tmp_path, ranks=1, until=3)
    samebits.train(job, tmp_path, ranks=2, hosts=2)
    records = samebits.committed_steps(tmp_path)
    assert [record.metrics["train/off_policy"] for record in records] == [0] * 6


@pytest.mark.slow
def test_the_model_scores_rows_as_the_step_does(tmp_path):
    def scored(model, step, count):
        rows = sampled(model, step, count)
        rows = {name: rows[name] for name in example}
        with open(tmp_path / "losses", "a") as losses:
            print(model.evaluate(rows).loss, file=losses)
        return rows

    example = {name: EXAMPLE[name] for name in ("inputs", "targets")}
    spec = feeds.job().spec
    job = samebits.Job(
        feeds.Policy().lm, samebits.Feed(scored, example), spec.train, spec.optimizer
    )
    samebits.train(job, tmp_path / "run", ranks=2)
    trained = [record.loss for record in samebits.committed_steps(tmp_path / "run")]
    # A step adds its losses in float32, and `evaluate` exactly.
    assert np.loadtxt(tmp_path / "losses") == pytest.approx(trained, rel=1e-6)


@pytest.mark.slow
def test_a_pytorch_model_learns_from_its_samples(tmp_path):
    torch, transformers = needs.module("torch"), needs.module("transformers")
    torch.manual_seed(0)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 1}
    config = transformers.GPTNeoXConfig(vocab_size=feeds.VOCAB, num_attention_heads=2, **sizes)
    model, weights = samebits.from_torch(transformers.GPTNeoXForCausalLM(config))
    example = {name: EXAMPLE[name] for name in ("inputs", "targets", "mask")}

    def best_half(model, step, count):
        rows = sampled(model, step, 2 * count)
        best = np.argsort(-rows["reward"][:, 0], kind="stable")[:count]
        return {name: rows[name][best] for name in example}

    train = samebits.Train(steps=3, batch=4)
    job = samebits.Job(model, samebits.Feed(best_half, example), train, weights=weights)
    samebits.train(job, tmp_path / "run", ranks=2)
    samebits.train_reference(job, tmp_path / "alone")
    assert history(tmp_path / "run") == history(tmp_path / "alone")
    assert samebits.replay(tmp_path / "run", plain=True).equal == 3


@pytest.mark.slow
def test_the_function_gets_the_model_of_the_last_checkpoint(tmp_path):
    samebits.train(feeds.job(), tmp_path, ranks=2, until=3)
    with samebits.load(tmp_path) as model:
        expected = sampled(model, 4, 8)
    samebits.train(feeds.job(), tmp_path, ranks=1)
    tokens = np.array([row.tokens for row in samebits.rows(tmp_path, 4)])
    assert np.array_equal(tokens[:, 1:], expected["targets"])


@pytest.mark.slow
@pytest.mark.parametrize("recipe", [{}, DELAYED])
def test_one_process_is_asked_once_for_each_step(tmp_path, recipe):
    def noted(model, step, count):
        with open(tmp_path / "calls", "a") as calls:
            print(step, os.getpid(), file=calls)
        return sampled(model, step, count)

    samebits.train(feeds.job(noted, **recipe), tmp_path / "run", ranks=2, hosts=2, until=4)
    steps, processes = np.loadtxt(tmp_path / "calls").T
    assert list(steps) == [1, 2, 3, 4] and len(set(processes)) == 1


@pytest.mark.slow
@pytest.mark.parametrize("recipe", [{}, DELAYED])
@pytest.mark.parametrize("train", [samebits.train, samebits.train_reference])
def test_committed_steps_are_redone_without_the_function(tmp_path, train, recipe):
    full_saves = {"checkpoint.sums": False}
    samebits.train_reference(feeds.job(unrepeatable, **recipe), tmp_path)
    before = history(tmp_path)
    assert samebits.rewind(tmp_path, 5) == 0
    train(feeds.job(never, **recipe), tmp_path, until=2, overrides=full_saves)
    assert train(None, tmp_path, until=5).saved == 5
    assert history(tmp_path) == before[:5]
    head = samebits.verify(tmp_path).head
    with pytest.raises(Refused, match="rows only up to step 5"):
        train(None, tmp_path)
    assert samebits.verify(tmp_path).head == head


@pytest.mark.parametrize("train", [partial(samebits.train, ranks=1), samebits.train_reference])
def test_a_function_that_has_raised_is_refused_to_a_later_job(tmp_path, train):
    def job():
        def times_out(model, step, count):
            raise TimeoutError

        return feeds.job(partial(times_out))

    with pytest.raises(SamebitsError, match="TimeoutError"):
        train(job(), tmp_path)
    with pytest.raises(Refused, match="has raised"):
        train(job(), tmp_path)


def test_another_function_gets_no_answer_that_a_failed_one_left_unread(tmp_path):
    answers, shifted = [], []

    def fails(model, step, count):
        answers.append("unread")
        raise TimeoutError

    def edited(model, step, count):
        answers.append(step)
        shifted.append(answers.pop(0) != step)
        return sampled(model, step, count)

    for function in fails, edited:
        with suppress(SamebitsError):
            samebits.train_reference(feeds.job(function, steps=1), tmp_path)
    assert not shifted


def test_nor_does_a_job_that_is_under_way(tmp_path):
    def fails(model, step, count):
        raise TimeoutError

    def on_step(record):
        with pytest.raises(SamebitsError, match="TimeoutError"):
            samebits.train_reference(feeds.job(fails), tmp_path / "other")

    with pytest.raises(Refused, match="has raised"):
        samebits.train_reference(
            feeds.job(), tmp_path / "run", on_step=on_step, overrides={"checkpoint.every": 1}
        )
    assert len(history(tmp_path / "run")) == 1


def spoiled(rows, flaw):
    match flaw:
        case "raises":
            return 1 / 0
        case "blames the host":
            raise samebits.Diverged("planted")
        case "exits":
            raise SystemExit(7)
        case "is cancelled":
            raise asyncio.CancelledError
        case "nothing":
            return None
        case "too few":
            return {name: values[:5] for name, values in rows.items()}
        case "a field less":
            return {name: rows[name] for name in rows if name != "reward"}
        case "ragged":
            return rows | {"inputs": [[1], [1, 2]]}
        case "unknown token":
            return rows | {"inputs": rows["inputs"] + 1000}
        case "not finite":
            return rows | {"reward": rows["reward"] * np.nan}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("flaw", "code", "message"),
    [
        ("raises", 1, "(?s)failed in step 3.*in spoiled.*ZeroDivisionError"),
        ("blames the host", 1, "(?s)failed in step 3.*planted"),
        ("exits", 1, "(?s)failed in step 3.*SystemExit: 7"),
        ("is cancelled", 1, "(?s)failed in step 3.*CancelledError"),
        ("nothing", 2, "step 3 must be a dict of arrays by name, not None"),
        ("too few", 2, "step 3 number 5, but that step takes 8"),
        ("a field less", 2, r"but its example has .*reward float32\[1\]"),
        ("ragged", 2, "step 3 can't be used. The array inputs is ragged"),
        ("unknown token", 2, "1001"),
        ("not finite", 5, "holds nan in 'reward'"),
    ],
)
def test_a_bad_call_commits_nothing_and_a_mended_function_goes_on(tmp_path, flaw, code, message):
    def flawed(model, step, count):
        rows = sampled(model, step, count)
        return spoiled(rows, flaw) if step == 3 else rows

    with pytest.raises(SamebitsError, match=message) as raised:
        samebits.train(feeds.job(flawed), tmp_path / "run", ranks=2, hosts=2)
    assert raised.value.exit_code == code and len(history(tmp_path / "run")) == 2
    assert FeedCalls.has_failed == (code == 1)
    FeedCalls.has_failed = False  # as in a new process
    samebits.train_reference(feeds.job(), tmp_path / "run")
    samebits.train_reference(feeds.job(), tmp_path / "sound")
    assert history(tmp_path / "run") == history(tmp_path / "sound")


@pytest.mark.parametrize("layout", [{"overrides": {"layout.stages": 2}}, {"tp": 2}])
def test_a_layout_with_no_whole_model_is_refused_before_anything_is_written(tmp_path, layout):
    with pytest.raises(Refused, match="all the weights on one host"):
        samebits.train(feeds.job(gradients="integer"), tmp_path / "run", ranks=2, hosts=2, **layout)
    assert not (tmp_path / "run").exists()


def test_a_feed_can_only_be_all_of_the_training_data():
    feed = samebits.Feed(sampled, EXAMPLE)
    for misuse in (
        lambda: samebits.Mixture(new=(feed, 1), old=(EXAMPLE, 1)),
        lambda: samebits.hold_out(feed, 1),
        lambda: feeds.job(held_out=feed),
    ):
        with pytest.raises(Refused, match="A Feed has no rows until"):
            misuse()
    with pytest.raises(Refused, match="A feed's rows are in its run"):
        feeds.job().batch(1, Span(0, 1))
    with pytest.raises(Refused, match="a function and then example rows"):
        samebits.Feed(EXAMPLE, sampled)


@pytest.mark.parametrize("field", ["attention_mask", "position_ids"])
def test_an_unread_field_is_refused_though_the_example_needs_none(tmp_path, field):
    values = {"attention_mask": np.ones(feeds.SEQ, int), "position_ids": np.arange(feeds.SEQ)}
    example = {"inputs": EXAMPLE["inputs"], "targets": EXAMPLE["targets"]}
    feed = samebits.Feed(never, example | {field: [values[field]] * 2})
    job = samebits.Job(feeds.Policy().lm, feed, samebits.Train(steps=1, batch=2))
    with pytest.raises(Refused, match=f"doesn't read the feed's {field}"):
        samebits.train(job, tmp_path)
